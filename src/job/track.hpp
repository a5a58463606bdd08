// Results, as readers get them.
#pragma once

#include <functional>

#include "job/job.hpp"

namespace tidewright::job {

// One trajectory's records so far, in the order traced.
struct Track {
  Trajectory trajectory = 0;
  Ending ending = Ending::not_yet;  // not_yet for a prefix
  std::vector<Step> steps;
  Bytes values;  // Job::record_bytes() for each step

  bool operator==(const Track&) const = default;
  void serialize(auto& archive) { archive(trajectory, ending, steps, values); }
};

// Is given every trajectory of a range, in order, a bounded number at a time. An error stops the reading.
using TrackSink = std::function<Result<>(std::span<const Track>)>;

// Feeds a sink with a range of trajectories, from a cluster or from the single-machine run.
using TrackSource = std::function<Result<>(TrajectoryRange, const TrackSink&)>;

struct DoneJob {
  SharedJob job;
  TrackSource tracks;  // they may lack any records but the last
};
// Finds a job that is done, by its id as users write it.
using JobReader = std::function<Result<DoneJob>(const std::string& id)>;

}  // namespace tidewright::job
