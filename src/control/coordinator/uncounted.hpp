// A cancelled or failed job is never traced again, and its record counts only the chunks that were in sight
// when it stopped. So the record also names the disks that may hold more. A node is not safe to stop while
// one of those is its own and is out of sight, unless it has been forgotten since.
#pragma once

#include "control/coordinator/roster.hpp"
#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {

// For a job that is about to stop.
DiskSet uncounted_disks(const Supervisor& job, const Roster& roster, const Census& census);

bool has_uncounted_disk(NodeId node, const Supervisor& job, const Roster& roster, const Census& census);

}  // namespace tidewright::control
