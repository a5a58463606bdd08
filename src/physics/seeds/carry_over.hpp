// Checks that a physics takes up the seeds' or an earlier job's values in the units that they have.
#pragma once

#include <functional>

#include "physics/probe.hpp"

namespace tidewright::physics {

// For each value whose units are not declared, it seeds a particle and records it. If the number comes back,
// the physics takes it up in the units in which it records it. The job has its columns.
Result<> check_carry_over(const job::Submission& submission,
                          const std::function<Result<Findings>(Trajectory)>& probe);

}  // namespace tidewright::physics
