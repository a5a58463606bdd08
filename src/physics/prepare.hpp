// Makes a job's physics ready to ship.
#pragma once

#include "job/job.hpp"

namespace tidewright::physics {

// Compiles the user's file, if there is one, and fills in job.physics' library, state_bytes and
// columns. To learn the columns it tries one particle, in a child process, so that no
// physics can crash or hang the caller. It needs no plan. A fault in the physics is bad_input.
Result<> prepare(job::Submission& submission);

}  // namespace tidewright::physics
