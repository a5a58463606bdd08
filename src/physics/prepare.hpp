// Makes a job's physics ready to ship.
#pragma once

#include <filesystem>

#include "job/track.hpp"
#include "physics/stepper.hpp"

namespace tidewright::physics {

// Compiles the user's file, if there is one, and fills in job.physics' library, state_bytes, columns and
// trial. For those it tries one particle, in a worker, so that no physics can crash or hang the caller.
// It needs no plan. A fault in the physics is bad_input.
Result<> prepare(job::Submission& submission, Confinement confinement = Confinement::strict);

// job::read_job_file() and then prepare(), but the physics is compiled while the wind files are surveyed.
Result<job::Submission> read_and_prepare(const std::filesystem::path& job_file,
                                         const std::vector<std::string>& settings,
                                         const job::JobReader& read_job,
                                         Confinement confinement = Confinement::strict,
                                         bool converses = false);

}  // namespace tidewright::physics
