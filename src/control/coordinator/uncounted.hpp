// A cancelled or failed job is never traced again, and its record counts only the chunks that were in sight
// when it stopped. So the record also names the disks that may hold more. A node is not safe to stop while
// one of those is its own and is out of sight, unless it has been forgotten since.
// An old copy of a folder has the same identity. So a disk is known to be back only once the job again has
// all the legs that `stored_until` may have confirmed. If no one knows how many those were, all are assumed.
#pragma once

#include "control/coordinator/roster.hpp"
#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {

// For a job that is about to stop.
Uncounted uncounted_disks(const Supervisor& job, const Roster& roster, const Census& census);

bool has_uncounted_disk(NodeId node, const Supervisor& job, const Roster& roster, const Census& census);
// Whether the node's disk is one of those, and may be an old copy.
bool may_have_gone_back(NodeId node, const Supervisor& job, const Roster& roster);

}  // namespace tidewright::control
