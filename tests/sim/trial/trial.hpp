// One seed: a cluster, its users and a storm of faults. When the storm has passed, every job must end,
// be read whole, and have its lost copies made again. docs/simulator.md lists what is checked.
#pragma once

#include "sim/cluster/cluster.hpp"
#include "sim/trial/findings.hpp"

namespace tidewright::sim {

struct TrialOptions {
  bool show_logs = false;
  // Is given the world before it runs, to plant a defect that the checks should then find.
  std::function<void(World&, Cluster&)> meddle;
};

Findings run_trial(std::uint64_t seed, const TrialOptions& options = {});

}  // namespace tidewright::sim
