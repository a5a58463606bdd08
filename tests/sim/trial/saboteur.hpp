// Decides which faults strike whom, and when. Strikes are timed by the jobs' progress and by the
// cluster's own decisions, not by the clock alone, so that they land where they hurt.
#pragma once

#include "sim/cluster/onlooker.hpp"
#include "sim/cluster/user.hpp"
#include "sim/trial/faults.hpp"
#include "sim/trial/findings.hpp"
#include "sim/trial/scenario.hpp"

namespace tidewright::sim {

class Saboteur {
 public:
  enum class Cue { progress, last_strike, submission, new_view, new_coordinator, new_cut, done };

  Saboteur(World& world, Cluster& cluster, const Onlooker& onlooker, Durability& durability,
           std::vector<User*> users, Findings& findings, Dice dice);

  void plan_storm(const Scenario& scenario);
  void aim_at_cuts();     // about half of the strikes that are planned
  void make_one_recur();  // for ever
  void watch_progress();  // after every event
  void cue(Cue cue);
  // Every strike has been dealt, and undone unless it is to last.
  bool finished() const { return next_ == plan_.size() && pending_ == 0; }
  bool is_lost(std::size_t node) const { return faults_.is_lost(node); }
  void start(std::size_t node) { faults_.start(node); }

  std::function<void()> on_strike = [] {};

 private:
  enum class Role { anyone, several, everyone, coordinator, gatherer, stepper, holders, group, host, count };
  struct Strike {
    Cue cue;
    std::uint64_t at_step;  // for Cue::progress
    Duration delay, length;
    const Faults::Kind* kind;
    Role role;
    bool lasting;
  };

  void spare_one_of(const Victims& nodes);
  void await_next();
  void launch();
  void deal(const Strike& strike);
  void harass_a_user();
  Victims choose(Role role);
  Victims by_id(const std::vector<NodeId>& nodes) const;
  Victims holders_of_a_chunk();

  World& world_;
  Cluster& cluster_;
  const Onlooker& onlooker_;
  Durability& durability_;
  const std::vector<User*> users_;
  Findings& findings_;
  Dice dice_;
  Faults faults_;

  std::vector<Strike> plan_;
  std::size_t next_ = 0, pending_ = 0;
  Victims spared_;  // by lasting faults: a node for each copy
  std::uint64_t back_up_at_step_ = 0;
  std::uint64_t steps_between_backups_ = 0;
  Duration cue_awaited_{};
};

}  // namespace tidewright::sim
