// Checks the chunks that other nodes send. Large ones are checked away from the event loop.
#pragma once

#include <set>

#include "platform/platform.hpp"
#include "store/chunk.hpp"

namespace tidewright::store {

class Checker {
 public:
  // Beyond `bytes_max` in hand, the loop does the work itself.
  Checker(platform::Background& background, std::size_t bytes_max)
      : background_(background), bytes_max_(bytes_max) {}

  // Calls `intact`, at once or later, if it is that chunk and every byte of it is right.
  void check(ChunkKey key, std::uint64_t fingerprint, const SharedView& chunk, std::function<void()> intact);
  bool has(ChunkKey key) const { return keys_.contains(key); }

 private:
  platform::Background& background_;
  const std::size_t bytes_max_;
  std::size_t bytes_ = 0;
  std::multiset<ChunkKey> keys_;
};

}  // namespace tidewright::store
