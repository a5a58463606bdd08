// Finds out, at submission, which of a footprint's classes a C++ physics works out for itself.
#pragma once

#include "physics/probe.hpp"

namespace tidewright::physics {

// For Physics::carried_columns, in a backward job: the columns in which some particle has another whole
// number than the first, and each keeps its own in a step from the other's place. Those may be receptors.
// So may those in which the few particles that are tried all agree.
// `probe` records a particle at its release, or after such a step.
std::vector<std::string> carried_columns(
    const job::Job& job, const Findings& first,
    const std::function<Result<Findings>(Trajectory, std::optional<Trajectory> in_place_of)>& probe);

// Marks as parts the other classes that follow neither the seeds' values nor the releases' numbers, however
// much their records may look as if they did. Notes Physics::placed_columns. `probe` is for a submission's
// first particle.
void mark_worked_out_classes(job::Submission& submission,
                             const std::function<Result<Findings>(const job::Submission&)>& probe);

}  // namespace tidewright::physics
