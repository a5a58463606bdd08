// A user who keeps asking whether the cluster is healthy. Whenever it says so, all of etcd and any `copies -
// 1` drives could be destroyed, and no result of a done job, no piece of seeds and no deed would be lost.
#pragma once

#include "sim/trial/trial.hpp"

namespace tidewright::sim {

// A node may have died since it last spoke, and no protocol can know.
bool is_outdated(const Stage& stage, const membership::View& view);

// For an answer that was taken to mean "healthy".
void judge_health(const Stage& stage, const control::ClusterStatus& status, Findings& findings);

std::function<void(client::Client&)> warden(const Stage& stage, Findings& findings);

}  // namespace tidewright::sim
