// The single-machine run, in bounded memory. It has none of the cluster's distribution
// code. At the plain pace it has none of its kernels or batches either.
#pragma once

#include <atomic>

#include "physics/stepper.hpp"
#include "sums/shared_table.hpp"

namespace tidewright::physics {

struct Effort {
  unsigned threads = 1;
  // If given, it counts the steps that are behind: taken, or not needed by a late release or an early end.
  std::atomic<std::uint64_t>* steps_done = nullptr;
};

// The submission is prepared, and needs no plan.
// What the steps add to the job's grids goes to `sums`, if that is given.
Result<job::TrackSource> reference(job::Submission submission, Pace pace = Pace::plain,
                                   sums::SharedTable* sums = nullptr, Effort effort = {});

}  // namespace tidewright::physics
