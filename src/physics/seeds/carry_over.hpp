// Checks that a trajectory does not jump where one job hands it to the next.
#pragma once

#include <functional>

#include "physics/probe.hpp"

namespace tidewright::physics {

// A physics that goes on must begin by recording what the earlier job last recorded, unless the job declares
// how it takes that value up. This can only refuse: job/starting_units.hpp has judged the units. The job has
// its columns.
Result<> check_carry_over(const job::Submission& submission,
                          const std::function<Result<Findings>(Trajectory)>& probe);

}  // namespace tidewright::physics
