// The nodes over which tiles are dealt, in the order of their ids. An id is never given to another machine,
// so those that have gone for good are left out. One that is only away keeps its seat, and no other's tiles
// move.
#pragma once

#include <algorithm>
#include <span>

#include "base/ids.hpp"

namespace tidewright::membership {

class Seats {
 public:
  Seats(std::size_t all_ids) : size_(all_ids) {}  // NOLINT(google-explicit-constructor)
  // They must outlive it.
  explicit Seats(std::span<const NodeId> nodes) : size_(nodes.size()), nodes_(nodes) {}

  std::size_t size() const { return size_; }
  NodeId node(std::size_t seat) const {
    return seat >= size_ ? no_node : nodes_.empty() ? static_cast<NodeId>(seat) : nodes_[seat];
  }
  // For a node that has none, that of the next.
  std::size_t seat_of(NodeId node) const {
    return nodes_.empty() ? node : std::ranges::lower_bound(nodes_, node) - nodes_.begin();
  }

 private:
  std::size_t size_;
  std::span<const NodeId> nodes_;
};

}  // namespace tidewright::membership
