// The part of its threads' time that a node could spend on steps, if it had enough to step. The rest goes to
// results, to the event loop, and to whatever else takes its processors. A cut gives each node work by this,
// since one that is a little too slow holds all the others back.
#pragma once

#include <algorithm>
#include <utility>

#include "platform/clock.hpp"

namespace tidewright::node {

class Availability {
 public:
  explicit Availability(unsigned threads) : threads_(threads) {}

  // Call it before the number of tasks in hand changes.
  void note_tasks(std::size_t in_hand, platform::Instant now) {
    const double passed_s = platform::seconds(now - std::exchange(noted_at_, now));
    const double idle = 1 - std::min(static_cast<double>(in_hand) / threads_, 1.0);
    value_ = (memory_s * value_ + passed_s * idle * idle_worth * efficiency_) / (memory_s + passed_s);
  }
  void note_stepping(platform::Duration processor_time) {
    value_ += platform::seconds(processor_time) / threads_ / memory_s;
  }
  // Of any task that did not wait. One long stall is a pause, and says nothing of the time after it.
  void note_task(platform::Duration processor_time, platform::Duration took) {
    took = std::min<platform::Duration>(took, stretch_max * processor_time + stall_max);
    const double weight_s = std::min(efficiency_memory_s * threads_, first_guess_s * threads_ + measured_s_);
    efficiency_ = (weight_s * efficiency_ + platform::seconds(std::min(processor_time, took))) /
                  (weight_s + platform::seconds(took));
    measured_s_ += platform::seconds(took);
  }
  // The part of its tasks' time in which they lately had a processor; 0 if it has had too few.
  float efficiency(platform::Instant now) const {
    const bool is_known =
        measured_s_ > efficiency_memory_s / 2 * threads_ && now - noted_at_ < efficiency_life;
    return is_known ? static_cast<float>(efficiency_) : 0;
  }
  double value() const { return std::clamp(value_, 0.1, 1.0); }

 private:
  static constexpr double memory_s = 1.5, efficiency_memory_s = 0.5, first_guess_s = 0.05;
  static constexpr std::chrono::minutes efficiency_life{10};
  static constexpr int stretch_max = 10;
  static constexpr std::chrono::milliseconds stall_max{100};
  // What a sound node would make of it. If idle time did not count, a node with little work would seem slow,
  // and get still less.
  static constexpr double idle_worth = 0.85;

  double threads_;
  double efficiency_ = 0.8, measured_s_ = 0;
  double value_ = idle_worth * efficiency_;
  platform::Instant noted_at_{};
};

}  // namespace tidewright::node
