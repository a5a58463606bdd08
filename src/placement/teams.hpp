// Each member of an ensemble has nodes of its own, so that members do not wait for each other.
#pragma once

#include <algorithm>
#include <vector>

#include "membership/view.hpp"

namespace tidewright::placement {

// Consecutive nodes, living or not: a failure moves only the work of the node that failed.
struct Team {
  NodeId first = 0;
  NodeId size = 1;

  bool includes(NodeId node) const { return node >= first && node - first < size; }
};

// With more members than nodes, members share nodes.
inline Team team_of(std::uint32_t member, std::uint32_t members, std::size_t nodes) {
  const std::size_t first = member * nodes / members, end = (member + std::size_t{1}) * nodes / members;
  return {static_cast<NodeId>(first), static_cast<NodeId>(std::max<std::size_t>(end - first, 1))};
}

}  // namespace tidewright::placement
