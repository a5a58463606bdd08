// A tiny job drawn from the seed, with the single-machine run's answer to it.
#pragma once

#include "job/digest.hpp"
#include "job/track.hpp"
#include "sim/world/dice.hpp"

namespace tidewright::sim {

struct SampleJob {
  job::Submission submission;
  std::vector<job::Track> tracks;  // by trajectory
  job::Digest digest;
  std::uint64_t steps = 0;
};

SampleJob draw_job(Dice dice, const std::string& name);

}  // namespace tidewright::sim
