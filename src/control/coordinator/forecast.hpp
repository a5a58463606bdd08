// How far a job has got by the steps that its nodes have taken, and how long the rest may take.
// It is for people to watch: nothing is decided by it.
#pragma once

#include <deque>
#include <optional>

#include "control/pace.hpp"

namespace tidewright::control {

class Forecast {
 public:
  struct Steps {
    std::uint64_t taken = 0;  // by the nodes' counts, which include repeats and may start again
    std::uint64_t stored = 0;
    std::uint64_t unstored = 0;  // at most, since particles may end early
    double share_reached = 1;    // of the run, by the foremost particles. Steps beyond that are repeats
  };

  void note(Steps steps, bool is_running, Duration now);

  std::optional<double> share_stepped() const;  // below 1; nothing if the job has no steps
  // At the pace of the last half minute. Nothing while the job has not been seen to move, or has no steps
  // left.
  std::optional<double> seconds_left() const;

 private:
  struct Sample {
    Duration at;
    std::uint64_t useful;
  };

  std::uint64_t taken_ = 0, useful_ = 0, all_ = 0;
  std::deque<Sample> samples_;
  Duration now_{};
};

}  // namespace tidewright::control
