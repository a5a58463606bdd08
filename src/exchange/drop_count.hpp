// Counts what a node drops, and paces the log lines that tell of it.
#pragma once

#include "platform/clock.hpp"

namespace tidewright::exchange {

class DropCount {
 public:
  // Returns whether a line is due: for the first drop, and then at most once a second.
  bool add(std::uint64_t dropped, platform::Instant now) {
    count_ += dropped;
    if (dropped == 0 || now < quiet_until_) return false;
    quiet_until_ = now + std::chrono::seconds(1);
    return true;
  }
  std::uint64_t count() const { return count_; }

 private:
  std::uint64_t count_ = 0;
  platform::Instant quiet_until_ = platform::Instant::min();
};

}  // namespace tidewright::exchange
