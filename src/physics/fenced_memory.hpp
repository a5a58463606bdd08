// Zeroed memory that a physics writes to. A write up to 1 MiB beyond either end harms nothing else.
#pragma once

#include <sys/mman.h>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace tidewright::physics {

class FencedMemory {
 public:
  explicit FencedMemory(std::size_t bytes) {
    if (bytes <= 1) return;  // nothing, or one empty State, is not worth a mapping
    const std::size_t usable_bytes = (bytes + page_bytes - 1) / page_bytes * page_bytes;
    mapped_bytes_ = fence_bytes + usable_bytes + fence_bytes;
    void* mapping = mmap(nullptr, mapped_bytes_, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    TW_CHECK(mapping != MAP_FAILED);
    data_ = static_cast<std::byte*>(mapping) + fence_bytes;
    const int refused = mprotect(data_, usable_bytes, PROT_READ | PROT_WRITE);
    TW_CHECK(refused == 0);
  }
  ~FencedMemory() {
    if (mapped_bytes_ > 0) munmap(data_ - fence_bytes, mapped_bytes_);
  }
  FencedMemory(const FencedMemory&) = delete;

  std::byte* data() const { return data_; }
  // Makes it read-only. Says whether it could.
  bool freeze() {
    return mapped_bytes_ > 0 && mprotect(data_, mapped_bytes_ - 2 * fence_bytes, PROT_READ) == 0;
  }

 private:
  static constexpr std::size_t page_bytes = 4 * KiB, fence_bytes = MiB;
  std::byte spare_[32]{};  // for a batch of empty States
  std::byte* data_ = spare_;
  std::size_t mapped_bytes_ = 0;
};

}  // namespace tidewright::physics
