// Finds out, at submission, which of a footprint's classes a C++ physics works out for itself.
#pragma once

#include "physics/probe.hpp"

namespace tidewright::physics {

// Marks as parts the classes that follow neither the seeds' values nor the releases' numbers, however much
// their records may look as if they did. `probe` is for a submission's first particle.
void mark_worked_out_classes(job::Submission& submission,
                             const std::function<Result<Findings>(const job::Submission&)>& probe);

}  // namespace tidewright::physics
