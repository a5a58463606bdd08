// How much room one copy of a job's results needs, before packing. Only the physics knows when particles
// stop.
#pragma once

#include <chrono>
#include <functional>

#include "job/track.hpp"

namespace tidewright::physics {

// For a job with its plan, if every particle lasts from the start to the end. Grids and headers are left out.
double result_bytes_if_all_last(const job::Job& job);

struct SampledSize {
  double bytes_min = 0;
  bool is_whole = false;        // every particle of the sample has ended
  double share_of_records = 1;  // the rest is States
};

using IsEnough = std::function<bool(const SampledSize&)>;

// From a sample that is traced here. It stops once the bound `is_enough`, or after
// `time_max`, or if the physics or the wind fails: the job itself will show that.
SampledSize sample_result_bytes(const job::Submission& submission, const IsEnough& is_enough,
                                std::chrono::duration<double> time_max);

// Whether a small sample shows within `time_max` that the results take at most `bytes_max`. Its particles
// count as lasting to the end until they have ended, so it is quick where most are brief.
bool sample_stays_within(const job::Submission& submission, double bytes_max,
                         std::chrono::duration<double> time_max);

struct SampledTracks {
  std::map<Trajectory, job::Track> tracks;  // without their endings
  bool is_whole = false;
};

// As far as these get within `time_max`, and a few dozen MiB.
SampledTracks sample_tracks(const job::Submission& submission, std::span<const Trajectory> trajectories,
                            std::chrono::duration<double> time_max);

}  // namespace tidewright::physics
