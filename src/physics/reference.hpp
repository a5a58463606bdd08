// The single-machine run: a plain loop on one thread, in bounded memory. It shares the physics and
// the interpolation with the cluster, and none of its distribution code.
#pragma once

#include "job/track.hpp"

namespace tidewright::physics {

// The submission is prepared, and needs no plan.
Result<job::TrackSource> reference(job::Submission submission);

}  // namespace tidewright::physics
