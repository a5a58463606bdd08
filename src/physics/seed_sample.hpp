// Where a job's particles begin, from a sample. Only the physics knows, since it may move them.
#pragma once

#include "job/job.hpp"

namespace tidewright::physics {

// As Seeding::filled_cells, for a prepared job. It reads no wind, and gives nothing if seeding would.
// Nor does it if the physics fails or needs over `seconds_max`: the job itself will show that.
std::optional<field::Index> find_filled_cells(const job::Submission& submission, double seconds_max = 1);

}  // namespace tidewright::physics
