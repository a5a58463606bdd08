// Finds, at submission, the stations whose layer reaches above the top level. No particle can be in that
// part, so they would read too low, or as clean air.
#pragma once

#include "field/sampler.hpp"
#include "job/job.hpp"

namespace tidewright::physics {

// Refuses them, or drops them from a sample that has outside = "drop". It looks across each circle, in every
// member and between every two snapshots. It reads nothing for a layer that is under the top in any weather,
// and only the ground for one that is so over that ground.
Result<> check_stations(job::Job& job, const field::Bricks& bricks, field::BrickProvider& source);

}  // namespace tidewright::physics
