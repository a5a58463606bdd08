// Nodes in groups of about sqrt(N) consecutive ids. A node's rank is its place in its group.
// Everyday traffic keeps to a node's own group and to the nodes of its own rank, so that no node
// needs more than about 2 sqrt(N) connections.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/arithmetic.hpp"
#include "base/ids.hpp"

namespace tidewright::membership {

class Groups {
 public:
  explicit Groups(std::size_t nodes = 0) : nodes_(nodes) {
    while (size_ * size_ < nodes) ++size_;
  }

  std::size_t nodes() const { return nodes_; }
  std::size_t size() const { return size_; }  // of every group but perhaps the last
  std::size_t count() const { return divide_up(nodes_, size_); }
  std::size_t size_of(std::size_t group) const { return std::min(size_, nodes_ - group * size_); }

  std::size_t group_of(NodeId node) const { return node / size_; }
  std::size_t rank_of(NodeId node) const { return node % size_; }
  // Ranks wrap round, so every rank names a node of even a short group.
  NodeId node(std::size_t group, std::size_t rank) const {
    return static_cast<NodeId>(group * size_ + rank % size_of(group));
  }

 private:
  std::size_t nodes_;
  std::size_t size_ = 1;
};

}  // namespace tidewright::membership
