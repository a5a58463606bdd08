// Arrays and numbers do not say which file they came from. So for a job that was given some, the file that an
// export would replace is judged by what it holds.
#pragma once

#include <filesystem>

#include "base/result.hpp"
#include "job/job.hpp"

namespace tidewright::exports {

// Stored by 0.12.0 or before. It has no sample of its seeds, and its id stands for their hash.
bool is_older(const job::Job& job);
// Older jobs do not say.
bool may_have_unnamed_inputs(const job::Job& job);

// For the attribute tidewright_seeds, by which a second run knows its earlier output.
std::string mark_of_seeds(const job::Job& job);
std::string mark_of_older_job(JobId id);

// Bad input, if the file or store is data but no export, or an export whose particles reach the job's seeds.
Result<> check_is_no_unnamed_input(const std::filesystem::path& path, const job::Job& job);

}  // namespace tidewright::exports
