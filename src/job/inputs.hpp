// The files from which a job is read. No command may write over one.
#pragma once

#include <filesystem>

#include "job/job.hpp"

namespace tidewright::job {

class Section;

// For Job::inputs.
std::vector<std::string> inputs_in(const Section& root, const std::filesystem::path& job_file);

// For Job::sampled_seeds: the listed seeds in the sampled rows, and then the releases that are at one place.
std::vector<field::Vec> sample_of_seeds(const Submission& submission);
// The nth of those, which are spread evenly from the first to the last of so many.
std::uint64_t sampled_row(std::uint64_t rows, std::uint64_t nth);
// For Job::seeds_hash.
std::uint64_t hash_of_seeds(const Submission& submission);

// The job's own name for the file or store at this path, if it is one of its inputs. Links are seen through.
// Inputs whose file system hangs are passed over. It fails if one of those has that file's name or size.
Result<std::optional<std::string>> input_at(const Job& job, const std::filesystem::path& path);

}  // namespace tidewright::job
