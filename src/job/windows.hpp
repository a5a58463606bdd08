// A window is a run of steps of one leg that begin between the same two snapshots. Windows are counted
// from 0 in the order traced, and each has at least one step.
#pragma once

#include "job/job.hpp"

namespace tidewright::job {

// Times closer than this differ by rounding alone: 200 steps of 0.00125 end at the snapshot at 0.25.
double rounding_slack(const Timeline& timeline);

class Windows {
 public:
  explicit Windows(const Job& job);

  std::uint32_t count() const { return static_cast<std::uint32_t>(windows_.size()); }
  std::uint32_t containing(Step step) const;  // the last one, for the end of the run
  Step begin(std::uint32_t window) const { return windows_[window].begin; }
  Step end(std::uint32_t window) const { return windows_[window].end; }
  // Its two snapshots, in the order traced. They are the same one if the field has no other.
  std::array<std::uint32_t, 2> snapshots(std::uint32_t window) const { return windows_[window].snapshots; }

 private:
  struct Window {
    Step begin, end;
    std::array<std::uint32_t, 2> snapshots;
  };
  std::vector<Window> windows_;
};

}  // namespace tidewright::job
