#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace tidewright::physics {

// A visit's time. The clock is read only now and then while rounds are quick, unless they `may_turn_dear`.
class Stint {
 public:
  // The time of all the visits of a task.
  static Stint of_task(std::chrono::nanoseconds visit_limit) {
    return Stint(std::max<std::chrono::nanoseconds>(visit_limit, std::chrono::milliseconds(100)), true);
  }

  explicit Stint(std::chrono::nanoseconds limit, bool may_turn_dear = false)
      : limit_(limit), quick_rounds_(may_turn_dear ? 1 : 16) {
    if (limit == std::chrono::nanoseconds::max())
      next_look_ = 0;
    else
      began_ = Clock::now();
  }

  // Called after each round.
  bool is_over() {
    if (++rounds_ != next_look_) return false;
    const Clock::duration spent = Clock::now() - began_;
    next_look_ += spent * 128 < limit_ * rounds_ ? quick_rounds_ : 1;
    return spent >= limit_;
  }

 private:
  using Clock = std::chrono::steady_clock;
  std::chrono::nanoseconds limit_;
  int quick_rounds_;
  Clock::time_point began_;
  std::int64_t rounds_ = 0, next_look_ = 1;
};

}  // namespace tidewright::physics
