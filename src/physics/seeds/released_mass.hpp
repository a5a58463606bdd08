// Refuses, at submission, a physics that would take a release's kilograms for another unit.
#pragma once

#include "physics/probe.hpp"

namespace tidewright::physics {

// Once the columns are known. `probe` is for the first particle of a submission's releases.
Result<> check_released_mass(const job::Job& job,
                             const std::function<Result<Findings>(const job::Submission&)>& probe);

}  // namespace tidewright::physics
