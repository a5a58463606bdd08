// What a footprint is divided by: the weight that its receptor let go.
#pragma once

#include "job/track.hpp"

namespace tidewright::exports {

// Bad input, unless the job says what was released.
Result<> check_footprint(const job::Job& job, const job::Grid& grid);
// In one member.
double released(const job::Job& job, const job::Grid& grid, std::uint32_t of_class);

// Unless the weight is known to be a factor, the records must agree with what is taken to have been released.
bool needs_first_weights(const job::Job& job, const job::Grid& grid);
Result<> check_first_weights(const job::Job& job, const job::Grid& grid, std::span<const job::Track> tracks);

}  // namespace tidewright::exports
