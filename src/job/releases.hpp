// Reading a job file's [[release]] tables.
#pragma once

#include <filesystem>

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// The job has its field and timeline. Adds to its count of particles, and to its columns of starting values.
void read_releases(const Section& root, const Section& particles, const std::filesystem::path& folder,
                   Submission& submission);

// What each flux map releases. It reads their values, and draws no particles. The job has its field and
// timeline.
field::Decisions decisions_on_fluxes(const Section& root, const std::filesystem::path& folder, Job& job);

// Refuses an inventory whose rows of one particle would show as a pulse in the job's records, grids or
// samples.
void check_lone_particles(const Section& root, const Job& job);

}  // namespace tidewright::job
