// What a cluster spends between two moments.
#pragma once

#include "sim/cluster/cluster.hpp"

namespace tidewright::sim {

class Meter {
 public:
  // It also times the callbacks of the coordinator and of one other node on this machine's processor.
  // Those are the only figures that do not follow from the seed, and nothing in the run depends on them.
  Meter(World& world, const Cluster& cluster, std::size_t coordinator);
  Meter(const Meter&) = delete;
  ~Meter();

  void print() const;

 private:
  struct Reading {
    Network::Traffic traffic;
    Duration callback_time{}, task_time{}, aside_cpu{};
  };
  struct HostTime {
    Duration total{}, longest{};
  };
  Reading read(std::size_t node) const;
  void time_callbacks(std::size_t node, HostTime& time);
  void print_nodes(double seconds) const;
  void print_coordinator(double seconds) const;

  World& world_;
  const Cluster& cluster_;
  const std::size_t coordinator_, ordinary_;
  const Duration began_;
  const RegistryService::Load registry_before_;
  std::vector<Process*> processes_;
  std::vector<Reading> before_;
  HostTime coordinator_time_, ordinary_time_;
};

}  // namespace tidewright::sim
