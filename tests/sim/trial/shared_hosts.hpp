// Hosts that give their machines a share of the processors which wanders, and starve some of them in spells.
// It never ends, so jobs must finish in spite of it.
#pragma once

#include "sim/trial/trial.hpp"

namespace tidewright::sim {

class SharedHosts {
 public:
  SharedHosts(const Stage& stage, Findings& findings, Dice dice);

  void on_strike();

 private:
  struct Host {
    bool is_starved = false;
    bool was_called_slow = false;  // while starved, and its node has not been present since
  };

  void wander();
  membership::Standing standing_of(std::size_t node) const;

  const Stage stage_;
  Findings& findings_;
  Dice dice_;
  const double starved_part_, recovery_;  // of the hosts; and a spell's chance to end at each turn
  std::vector<Host> hosts_;
};

}  // namespace tidewright::sim
