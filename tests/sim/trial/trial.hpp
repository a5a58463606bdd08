// One seed: a cluster, its users and a storm of faults. When the storm has passed, every job must end,
// be read whole, and have its lost copies made again. docs/simulator.md lists what is checked.
#pragma once

#include "sim/cluster/onlooker.hpp"
#include "sim/cluster/user.hpp"
#include "sim/trial/durability.hpp"
#include "sim/trial/findings.hpp"
#include "sim/trial/scenario.hpp"

namespace tidewright::sim {

struct Stage {
  World& world;
  Cluster& cluster;
  const Onlooker& onlooker;
  Durability& durability;
  std::deque<User>& users;  // each job's owner, and then its reader if it has one
};

struct TrialOptions {
  bool show_logs = false;
  bool unequal = false;  // draws an ensemble of unequal members, and aims faults at its cuts
  // In place of the one that the seed would draw. There is then no storm, but for what `meddle` does.
  std::optional<Scenario> scenario;
  // Is given the stage before anything runs, to script a fault or to plant a defect.
  std::function<void(const Stage&)> meddle;
};

// From this seed on, every job has grids.
constexpr std::uint64_t first_seed_with_grids = 1'000'000'000'000;
constexpr std::uint64_t first_seed_on_meshes = 2'000'000'000'000;  // most jobs are on curvilinear grids too
constexpr std::uint64_t first_seed_of_long_hauls = 3'000'000'000'000;
constexpr std::uint64_t first_seed_in_zones =
    4'000'000'000'000;  // some jobs ask for three copies; nodes are drained
constexpr std::uint64_t first_seed_with_a_warden = 5'000'000'000'000;    // who doubts every word of health
constexpr std::uint64_t first_seed_half_alive = 6'000'000'000'000;       // one fault recurs for ever
constexpr std::uint64_t first_seed_with_a_wrecker = 7'000'000'000'000;   // and no fault recurs
constexpr std::uint64_t first_seed_on_shared_hosts = 8'000'000'000'000;  // and nothing is wrecked

Findings run_trial(std::uint64_t seed, const TrialOptions& options = {});

}  // namespace tidewright::sim
