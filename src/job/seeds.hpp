// Where and when particles start.
#pragma once

#include <filesystem>

#include "job/section.hpp"
#include "job/track.hpp"

namespace tidewright::job {

// Reads [particles] and its seed file, given the submission's field and timeline.
void read_particles(const Section& root, const std::filesystem::path& folder, const JobReader& read_job,
                    Submission& submission);

}  // namespace tidewright::job
