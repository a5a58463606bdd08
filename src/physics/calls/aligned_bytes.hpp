#pragma once

#include <memory>

#include "base/bytes.hpp"

namespace tidewright::physics {

// Room for objects whose type only a physics knows. It begins as zeros.
class AlignedBytes {
 public:
  AlignedBytes(std::size_t size, std::size_t alignment) : bytes_(size + alignment) {
    std::size_t room = bytes_.size();
    std::align(alignment, size, place_, room);
  }
  AlignedBytes(const AlignedBytes&) = delete;
  void* data() const { return place_; }

 private:
  Bytes bytes_;
  void* place_ = bytes_.data();
};

}  // namespace tidewright::physics
