// The single-machine run, on one thread and in bounded memory. It has none of the cluster's distribution
// code. At the plain pace it has none of its kernels or batches either.
#pragma once

#include "physics/stepper.hpp"

namespace tidewright::physics {

// The submission is prepared, and needs no plan.
// What the steps add to the job's grids goes to `sums`, if that is given.
Result<job::TrackSource> reference(job::Submission submission, Pace pace = Pace::plain,
                                   sums::Table* sums = nullptr);

}  // namespace tidewright::physics
