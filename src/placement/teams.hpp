// Each member of an ensemble has nodes of its own, so that members do not wait for each other.
// A large team works as several crews, each with its own copy of the field, so that a particle hops
// among few nodes. It stays in the crew that its home sends it to. journal/crews.md has the numbers.
#pragma once

#include <algorithm>

#include "membership/nodes.hpp"

namespace tidewright::placement {

// Living or not: a failure moves only the work of the node that failed.
using Team = membership::Nodes;

// With more members than nodes, members share nodes.
inline Team team_of(std::uint32_t member, std::uint32_t members, std::size_t nodes) {
  const std::size_t first = member * nodes / members, end = (member + std::size_t{1}) * nodes / members;
  return {static_cast<NodeId>(first), static_cast<NodeId>(std::max<std::size_t>(end - first, 1))};
}

// The last member whose team includes `node`.
inline std::uint32_t member_served_by(NodeId node, std::uint32_t members, std::size_t nodes) {
  return static_cast<std::uint32_t>(((node + std::size_t{1}) * members - 1) / nodes);
}

inline std::uint32_t crews_in(Team team, std::uint32_t crew_size) {
  return std::max<std::uint32_t>(team.size / std::max<std::uint32_t>(crew_size, 1), 1);
}

// The crew that `node` is in; or any, if it is not of the team.
Team crew_of(NodeId node, Team team, std::uint32_t crews);

}  // namespace tidewright::placement
