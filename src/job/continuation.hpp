// Starting a job where another ended: `from` under [particles].
#pragma once

#include <filesystem>

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// Makes a seed of each trajectory's last record in an export. The job has its field, timeline and physics.
void read_continuation(const Section& particles, const std::filesystem::path& folder, Submission& submission);

}  // namespace tidewright::job
