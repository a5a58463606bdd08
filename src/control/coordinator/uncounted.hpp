// A job's high-water mark may be too low if an earlier version began the job, or etcd has lost the mark.
// When such a job is stopped, its record names the disks that were out of sight, since they may hold more.
// Until they are back or forgotten, their nodes are not safe to stop, and a read may be short.
#pragma once

#include "control/coordinator/roster.hpp"
#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {

// For a job that is about to stop.
DiskSet uncounted_disks(const Supervisor& job, const Roster& roster, const Census& census);

bool has_uncounted_disk(NodeId node, const Supervisor& job, const Roster& roster, const Census& census);
// Whether such disks may have both copies of a leg.
bool may_hide_legs(const Supervisor& job, const Roster& roster, const Census& census);

}  // namespace tidewright::control
