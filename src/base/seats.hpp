// The nodes over which tiles are dealt. A tile belongs to a seat, so it changes owner only if that seat
// changes hands. A node that is absent keeps its seat until a newcomer takes it.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace tidewright {

struct Seats {
  std::vector<NodeId> holders;  // by seat
  // Tiles go round this many of the first. Each seat that was added later takes its share from all before it.
  std::uint32_t dealt = 0;

  // Nodes 0 to count - 1.
  static Seats in_order(std::size_t count) {
    Seats seats{{}, static_cast<std::uint32_t>(count)};
    for (NodeId node = 0; node < count; ++node) seats.holders.push_back(node);
    return seats;
  }
  NodeId node(std::size_t seat) const { return seat < holders.size() ? holders[seat] : no_node; }
  bool operator==(const Seats&) const = default;
  void serialize(auto& archive) { archive(holders, dealt); }
};

}  // namespace tidewright
