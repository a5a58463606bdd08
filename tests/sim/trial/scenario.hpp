// All that a seed decides before the world begins: the cluster, its conditions, and what is asked of it.
#pragma once

#include "sim/cluster/cluster.hpp"
#include "sim/trial/sample_job.hpp"

namespace tidewright::sim {

struct Scenario {
  struct Node {
    node::Settings settings;
    Duration starts_at{};
  };
  struct Errand {
    enum class Aim { finish, cancel, erase };

    SampleJob job;
    Duration submitted_at{};
    Aim aim = Aim::finish;
    Duration regret_after{};  // from the acknowledgement to the cancelling or deleting
    bool read_meanwhile = false;
    Duration read_period_max = 1s;
  };

  Conditions conditions;
  TaskCosts costs;
  std::vector<Node> nodes;
  std::vector<Errand> errands;
  Duration extra_time{};         // that its jobs may take, if they are meant to be long
  Duration cue_awaited = 6s;     // by a strike
  Duration long_fault{};         // if any, one or two strikes last up to this long
  bool may_await_spares = true;  // they come at a shard a second
  std::string trait;             // of a long haul

  std::uint64_t steps() const;
  std::string describe() const;
};

Scenario draw_scenario(Dice dice, bool unequal, bool with_grids, bool on_meshes);
// Legs of hours, faults that last as long, thousands of shards, or many old jobs.
Scenario draw_long_haul(Dice dice);
Scenario draw_in_zones(Dice dice);
// The same with some tiny jobs, whose deeds and seeds lie on few nodes.
Scenario draw_for_a_wrecker(Dice dice);
// Longer jobs whose tiles have owners, on nodes that can tell when their hosts starve them.
Scenario draw_on_shared_hosts(Dice dice);

}  // namespace tidewright::sim
