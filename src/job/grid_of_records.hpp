// A [[grid]] that is made from a job's records, once it is done.
#pragma once

#include "job/job.hpp"

namespace tidewright::job {

// The job with just this grid, which is one of a TOML file's.
Result<Job> with_grid_of_records(Job job, const std::string& file, std::string_view name);

// The columns that give a record its cell along x, y and z. The last is empty if the grid has no layers.
std::array<std::string, 3> placing_columns(const Job& job, const Grid& grid);

}  // namespace tidewright::job
