// Refuses a job that cannot fit on the nodes' disks, before it has filled them.
#pragma once

#include "client/enquirer.hpp"

namespace tidewright::client {

// The job has its plan. This sets its `result_bytes`.
Result<> check_room(Enquirer& enquirer, job::Submission& submission);

}  // namespace tidewright::client
