// What a coordinator has on its side of a partition. Reach and room are separate: a side that can store
// results should lead before one that cannot, and otherwise the larger should.
#pragma once

#include <cstdint>
#include <utility>

namespace tidewright::control {

struct Side {
  std::uint32_t reached = 0;  // living nodes
  std::uint32_t writable =
      0;  // those whose disks work; 1 at most if no two of them may hold a chunk's copies

  bool can_store() const { return writable >= 2; }
  bool outranks(const Side& other) const {
    return std::pair(can_store(), reached) > std::pair(other.can_store(), other.reached);
  }
  void serialize(auto& archive) { archive(reached, writable); }
};

}  // namespace tidewright::control
