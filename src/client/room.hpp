// Refuses a job that cannot fit on the nodes' disks, before it has filled them.
#pragma once

#include "client/enquirer.hpp"

namespace tidewright::client {

// Sparse if a sample has shown that the results will be a quarter at most of what they could be.
enum class Density : std::uint8_t { unknown, sparse };

// The job has its plan. This sets its `result_bytes`.
Result<Density> check_room(Enquirer& enquirer, job::Submission& submission);

}  // namespace tidewright::client
