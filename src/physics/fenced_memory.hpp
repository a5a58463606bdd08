// Zeroed memory that a physics writes to. A write up to 1 MiB beyond either end harms nothing else.
#pragma once

#include <memory>

#include "base/bytes.hpp"

namespace tidewright::physics {

// The system may refuse the mapping, as when a process has too many.
class FencedMemory {
 public:
  static constexpr std::size_t page_bytes = 4 * KiB;

  // If it is refused, this does without the fences.
  explicit FencedMemory(std::size_t bytes);
  // Null, if it is refused.
  static std::unique_ptr<FencedMemory> if_granted(std::size_t bytes);
  ~FencedMemory();
  FencedMemory(const FencedMemory&) = delete;

  std::byte* data() const { return data_; }  // at the start of a page, for more than one byte
  // Makes it read-only. Says whether it could.
  bool freeze();
  // Makes any access crash. Likewise.
  bool hide();

 private:
  bool map(std::size_t bytes);

  std::byte spare_[32]{};  // for a batch of empty States
  Bytes unfenced_;
  std::byte* data_ = spare_;
  std::size_t usable_bytes_ = 0;  // if it is mapped
};

}  // namespace tidewright::physics
