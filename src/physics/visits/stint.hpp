#pragma once

#include <algorithm>
#include <chrono>
#include <ctime>
#include <utility>

namespace tidewright::physics {

// A visit's time. Reading the precise clock after every round would be a fiftieth of a step. So it is read
// after the first, and then whenever the system's coarse clock has moved, which it does every few
// milliseconds.
class Stint {
 public:
  // The time of all the visits of a task.
  static Stint of_task(std::chrono::nanoseconds visit_limit) {
    return Stint(std::max<std::chrono::nanoseconds>(visit_limit, std::chrono::milliseconds(100)));
  }

  explicit Stint(std::chrono::nanoseconds limit) : limit_(limit) {
    if (limit != std::chrono::nanoseconds::max()) began_ = Clock::now();
  }

  // Called after each round. Once it is true, it stays so.
  bool is_over() {
    if (limit_ == std::chrono::nanoseconds::max()) return false;
    timespec coarse{};
    clock_gettime(CLOCK_MONOTONIC_COARSE, &coarse);
    const long now_ns = coarse.tv_sec * 1'000'000'000 + coarse.tv_nsec;
    if (std::exchange(coarse_ns_, now_ns) != now_ns) is_over_ = Clock::now() - began_ >= limit_;
    return is_over_;
  }

 private:
  using Clock = std::chrono::steady_clock;
  std::chrono::nanoseconds limit_;
  Clock::time_point began_;
  long coarse_ns_ = -1;
  bool is_over_ = false;
};

}  // namespace tidewright::physics
