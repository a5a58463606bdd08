// What a worker does to itself before any of a user's code runs. docs/security.md says what then holds.
#pragma once

#include "physics/calls/progress.hpp"

namespace tidewright::physics::worker {

constexpr std::size_t memory_bytes_max = 2 * GiB;

// In an owner: whether the limits that its workers inherit may leave a physics less than that.
bool is_memory_limited();

// A crash, an abort or an uncaught exception will end the process by Progress::give_up().
// The stack and the heap are bounded, so that a runaway is one of those.
void report_faults_to(Progress& progress);

// For good. Any system call but those that computing needs is then a fault.
// Only the next file that is opened can be, and whatever its path, it is `library`.
Result<> confine(int library);

}  // namespace tidewright::physics::worker
