// Nodes whose ids are evenly spaced.
#pragma once

#include <cstddef>

#include "base/ids.hpp"

namespace tidewright::membership {

struct Nodes {
  NodeId first = 0;
  NodeId size = 0;
  NodeId stride = 1;

  NodeId operator[](std::size_t place) const { return static_cast<NodeId>(first + place * stride); }
  bool includes(NodeId node) const {
    return node >= first && node - first < size * stride && (stride == 1 || (node - first) % stride == 0);
  }
  auto operator<=>(const Nodes&) const = default;
};

}  // namespace tidewright::membership
