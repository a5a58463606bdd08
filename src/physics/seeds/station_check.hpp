// Refuses, at submission, a sample's station that is above the top level, where it would read as clean air.
#pragma once

#include "field/sampler.hpp"
#include "job/job.hpp"

namespace tidewright::physics {

// It reads a bounded part of the first member, for the highest stations first.
Result<> check_stations(const job::Job& job, const field::Bricks& bricks, field::BrickProvider& source);

}  // namespace tidewright::physics
