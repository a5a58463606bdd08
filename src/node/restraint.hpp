// Keeps stepping from starving everything else on a crowded machine. While this node's alarms ring late, it
// rests between tasks, and serves only messages. So do its neighbours, until the queue for the cores is short
// enough for etcd and the coordinator to get through. The cores are still busy, or nothing would be late.
#pragma once

#include <algorithm>

#include "platform/clock.hpp"

namespace tidewright::node {

class Restraint {
 public:
  // A few nodes cannot crowd a machine, and would only give way to other programs.
  void set_threads_on_machine(double threads) {
    share_max_ = threads < threads_min ? 1 : threads;
    shared_by_ = std::min(shared_by_, share_max_);
  }
  bool may_be_crowded() const { return share_max_ > 1; }

  void note_lateness(platform::Duration late) {
    shared_by_ = std::clamp(late > late_max ? shared_by_ * 2 : shared_by_ / 1.25, 1.0, share_max_);
  }
  // It has used that much of a processor, in that time.
  void note_task(platform::Duration used, platform::Duration took, platform::Instant now) {
    const auto due = std::chrono::duration_cast<platform::Duration>(used * shared_by_) - took;
    if (shared_by_ > 1) rests_until_ = std::min(std::max(rests_until_, now) + due, now + rest_max);
  }
  platform::Duration rest_left(platform::Instant now) const { return std::max(rests_until_, now) - now; }

 private:
  static constexpr double threads_min = 16;
  static constexpr std::chrono::milliseconds late_max{120}, rest_max{2000};

  double shared_by_ = 1, share_max_ = 1;  // it takes one part in this many of a core's time
  platform::Instant rests_until_{};
};

}  // namespace tidewright::node
