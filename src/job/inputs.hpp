// The files from which a job is read. No command may write over one.
#pragma once

#include <filesystem>

#include "job/job.hpp"

namespace tidewright::job {

class Section;

// For Job::inputs.
std::vector<std::string> inputs_in(const Section& root, const std::filesystem::path& job_file);
// Once that list has been written, no output may replace it either.
void keep_list_of_dropped(const Section& particles, const std::filesystem::path& folder, Job& job);

// Whether input_at() knows every file that went into the job. It cannot if Python gave it values, or its
// physics is Python, which may read anything. Jobs before 0.13.0 do not say.
bool names_all_inputs(const Job& job);

// The job's own name for the file or store at this path, if it is one of its inputs. Links are seen through.
// Inputs whose file system hangs are passed over. It fails if one of those has that file's name or size.
Result<std::optional<std::string>> input_at(const Job& job, const std::filesystem::path& path);

}  // namespace tidewright::job
