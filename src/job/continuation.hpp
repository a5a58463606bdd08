// Starting a job where another ended: `from` under [particles].
#pragma once

#include <filesystem>

#include "job/section.hpp"
#include "job/track.hpp"

namespace tidewright::job {

// Makes a seed of each trajectory's last record in an export, or in a job on a cluster. The job has its
// field, timeline and physics. If it `drops`, those outside the grid stop at once, and it returns them.
std::vector<std::size_t> read_continuation(const Section& particles, const std::filesystem::path& folder,
                                           const JobReader& read_job, bool has_releases, bool drops,
                                           Submission& submission);

// For samples: this trajectory, or one shortly before it whose row need not be fetched from the earlier job.
Trajectory nearest_at_hand(const Submission& submission, Trajectory trajectory);

}  // namespace tidewright::job
