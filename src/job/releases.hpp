// Reading a job file's [[release]] tables.
#pragma once

#include <filesystem>

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// The job has its field and timeline. Adds to its count of particles, and to its columns of starting values.
void read_releases(const Section& root, const Section& particles, const std::filesystem::path& folder,
                   Submission& submission);

}  // namespace tidewright::job
