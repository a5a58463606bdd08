// Refuses, at submission, a physics that would take a release's kilograms for another unit.
#pragma once

#include "physics/probe.hpp"

namespace tidewright::physics {

// For the first particle of a submission's releases.
using ProbeFirst = std::function<Result<Findings>(const job::Submission&)>;

// Once the columns are known. `probe` records it at its release, and `probe_peak` as Probe::peak() of `mass`.
Result<> check_released_mass(const job::Job& job, const ProbeFirst& probe, const ProbeFirst& probe_peak);

}  // namespace tidewright::physics
