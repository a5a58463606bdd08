// Refuses, at submission, releases that are not in the air.
#pragma once

#include "field/sampler.hpp"
#include "job/job.hpp"

namespace tidewright::physics {

// It reads a bounded part of the field. A particle that it misses fails the job when it is seeded.
Result<> check_releases(const job::Submission& submission, const field::Bricks& bricks,
                        field::BrickProvider& source);

}  // namespace tidewright::physics
