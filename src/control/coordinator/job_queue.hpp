// Which jobs the nodes are given. A place goes only to a job that can use it.
#pragma once

#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {

// Of the open jobs, or of the repairs. It sets aside those that are blocked and find no room. `trouble` is
// the cluster's.
std::set<JobId> choose_traced(Supervisors& jobs, bool open, const Census& census, const std::string& trouble);

// Gives each of those its sector, or widens that. Until all nodes have reported, a job may have one already.
void allot_sectors(Supervisors& jobs, const std::set<JobId>& traced, const Census& census);

}  // namespace tidewright::control
