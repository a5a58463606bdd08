// The rule that a cluster is quiet and well soon after its load and its faults have ended.
#pragma once

#include "sim/trial/trial.hpp"

namespace tidewright::sim {

// Runs the world until, for two seconds on end, the nodes send little more than heartbeats and, unless some
// fault `lasts`, none is absent. Returns what is still wrong after `limit`, or nothing.
std::string await_calm(const Stage& stage, bool lasts, Duration limit);

}  // namespace tidewright::sim
