// Many seeds, shared among child processes, so that one that crashes or hangs is named and the rest go on.
#pragma once

#include <cstdint>

namespace tidewright::sim {

struct Sweep {
  std::uint64_t first_seed = 0;
  std::uint64_t seeds = 2000;
  unsigned processes = 1;
  // Fails too if some fault never hit a running job, or some rare event never came about.
  bool demand_coverage = false;
  bool unequal = false;  // as in TrialOptions
};

// These print what they find, and return whether all was well.
bool run_sweep(const Sweep& sweep);
bool run_seed(std::uint64_t seed, bool unequal, bool show_logs);

}  // namespace tidewright::sim
