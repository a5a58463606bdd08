// What a cluster's idle time would have bought one job. Homes may spend that much on legs that are
// perhaps lost, so guessing never costs more than waiting already has.
#pragma once

#include <algorithm>
#include <utility>

#include "job/activity.hpp"

namespace tidewright::control {

class SpareTime {
 public:
  // What one node did between two of its reports.
  void add(std::uint64_t steps, const job::TimeSpent& before, const job::TimeSpent& after) {
    steps_ += static_cast<double>(steps);
    busy_s_ += after.busy() - before.busy();
    idle_s_ += after.idle - before.idle;
  }

  // The steps that could have been taken since the last call, at what the job's steps have cost so far.
  std::uint64_t take_steps() {
    const double idle_s = std::exchange(idle_s_, 0);
    return idle_s > 0 && busy_s_ > 0 ? static_cast<std::uint64_t>(std::min(idle_s * steps_ / busy_s_, 1e18))
                                     : 0;
  }

 private:
  double steps_ = 0, busy_s_ = 0, idle_s_ = 0;
};

}  // namespace tidewright::control
