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
    value_ = (memory_s * value_ + passed_s * idle * idle_worth) / (memory_s + passed_s);
  }
  void note_stepping(platform::Duration processor_time) {
    value_ += platform::seconds(processor_time) / threads_ / memory_s;
  }
  double value() const { return std::min(value_, 1.0); }

 private:
  static constexpr double memory_s = 1.5;
  // What a sound node would make of it. If idle time did not count, a node with little work would seem slow,
  // and get still less.
  static constexpr double idle_worth = 0.7;

  double threads_;
  double value_ = idle_worth;
  platform::Instant noted_at_{};
};

}  // namespace tidewright::node
