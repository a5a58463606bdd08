#pragma once

#include <chrono>
#include <cstdint>

namespace tidewright::physics {

// A visit's time. While rounds are quick, the clock is read only now and then.
class Stint {
 public:
  explicit Stint(std::chrono::nanoseconds limit) : limit_(limit) {
    if (limit == std::chrono::nanoseconds::max())
      next_look_ = 0;
    else
      began_ = Clock::now();
  }

  // Called after each round.
  bool is_over() {
    if (++rounds_ != next_look_) return false;
    const Clock::duration spent = Clock::now() - began_;
    next_look_ += spent * 128 < limit_ * rounds_ ? 16 : 1;
    return spent >= limit_;
  }

 private:
  using Clock = std::chrono::steady_clock;
  std::chrono::nanoseconds limit_;
  Clock::time_point began_;
  std::int64_t rounds_ = 0, next_look_ = 1;
};

}  // namespace tidewright::physics
