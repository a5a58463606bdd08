// An operator who drains some nodes in the middle of a storm, holds "safe to stop" against the bytes on the
// other drives, and then undoes the drain.
#pragma once

#include "sim/trial/trial.hpp"

namespace tidewright::sim {

User::Script drainer(const Stage& stage, Findings& findings, Dice dice);

}  // namespace tidewright::sim
