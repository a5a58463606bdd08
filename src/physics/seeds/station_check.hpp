// Refuses, at submission, a sample's station that is above the top level, where it would read as clean air.
#pragma once

#include "field/sampler.hpp"
#include "job/job.hpp"

namespace tidewright::physics {

// It looks at the places of the highest few stations, once each, and in the first member.
Result<> check_stations(const job::Job& job, const field::Bricks& bricks, field::BrickProvider& source);

}  // namespace tidewright::physics
