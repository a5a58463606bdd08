// Plans a job for as many of a cluster's nodes as its work and wind can use.
#pragma once

#include "job/plan.hpp"

namespace tidewright::job {

// Calls complete_plan() for the whole cluster, or for Plan::nodes of its nodes if under half will do. Unless
// that number is given, the work is only guessed here: the coordinator widens a job that proves dearer.
Result<> plan_on(Job& job, const ClusterShape& cluster);

}  // namespace tidewright::job
