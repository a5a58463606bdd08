// Reading a job file's [[sample]] tables.
#pragma once

#include <filesystem>

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// The job has its field, timeline, particles and grids. Each table becomes a grid after those, and its file
// an input.
void read_samples(const Section& root, const std::filesystem::path& folder, Job& job);

// Once the physics' columns are known.
Result<> check_sampled_columns(const Job& job, const Grid& grid);

}  // namespace tidewright::job
