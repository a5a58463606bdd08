// Where and when particles start.
#pragma once

#include <filesystem>

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// Reads [particles] and its seed file, given the submission's field and timeline.
void read_particles(const Section& root, const std::filesystem::path& folder, Submission& submission);

}  // namespace tidewright::job
