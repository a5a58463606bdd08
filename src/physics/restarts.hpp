// How often a one-particle step() is cut short and begun again (lookahead.hpp).
//
// That pays if the physics does little before it asks, which only a trial can tell. So now and then
// each number is timed on a few batches. No result depends on the choice.
#pragma once

#include <array>
#include <chrono>

namespace tidewright::physics {

class Restarts {
 public:
  // A batch's step lies between these two calls.
  int begin(int particles);
  void end();

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr int choices = 6, trials = 8 * choices, batches_between_trials = 8192;

  int best_ = 0;
  int batches_ = 0;    // of those large enough to time, since the trials began
  int particles_ = 0;  // of the batch being timed, if any
  Clock::time_point began_;
  std::array<Clock::duration, choices> least_{};  // for a particle
};

}  // namespace tidewright::physics
