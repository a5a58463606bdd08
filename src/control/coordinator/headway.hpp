// Whether a job moves, by what its nodes count and store. Only time in which it was free to move is counted,
// so neither a long leg nor a long pause is taken for a loss.
#pragma once

#include "control/pace.hpp"
#include "job/activity.hpp"

namespace tidewright::control {

class Headway {
 public:
  struct Signs {
    job::Counts counts;
    std::uint64_t legs_stored = 0;
    bool is_stepping = false;  // some node is in the middle of dear steps, which are not yet counted
  };

  void note(const Signs& signs, bool is_free_to_move, Duration now) {
    const Duration passed = is_free_to_move ? now - noted_at_.value_or(now) : 0s;
    noted_at_ = now;
    const std::array marks{signs.counts.steps, signs.counts.field_bytes_loaded,
                           signs.counts.source_bytes_read, signs.legs_stored};
    has_advanced_ = signs.counts.steps > marks_.front() || signs.legs_stored > marks_.back();
    const bool has_moved = std::exchange(marks_, marks) != marks || !is_free_to_move;
    unchanged_for_ = has_moved ? 0s : unchanged_for_ + passed;
    still_for_ = has_moved || signs.is_stepping ? 0s : still_for_ + passed;
    run_for_ += passed;
  }

  bool has_advanced() const { return has_advanced_; }        // by a step or a leg, between the last two notes
  Duration unchanged_for() const { return unchanged_for_; }  // as a user sees it
  Duration still_for() const { return still_for_; }          // nor has any node been stepping
  Duration run_for() const { return run_for_; }              // under this coordinator

 private:
  std::array<std::uint64_t, 4> marks_{};
  bool has_advanced_ = false;
  std::optional<Duration> noted_at_;
  Duration unchanged_for_{}, still_for_{}, run_for_{};
};

}  // namespace tidewright::control
