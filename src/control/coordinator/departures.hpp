// Nodes that leave: whether they may be drained or forgotten, and whether those that drain are safe to stop.
#pragma once

#include "control/coordinator/deeds.hpp"

namespace tidewright::control {

class Departures {
 public:
  Departures(Roster& roster, const Nodes& nodes, const Deeds& deeds, const SeedFiles& seeds,
             const Supervisors& supervisors)
      : roster_(roster), nodes_(nodes), deeds_(deeds), seeds_(seeds), supervisors_(supervisors) {}

  // Has the change written, unless it is refused or outdated.
  Result<std::optional<Outdated>> begin(const ask::SetService& change);
  // Whether it is in the registry and the view.
  bool is_made(const ask::SetService& change) const;

  // What is yet to be done before these nodes may stop; or nothing, if all that nodes have claimed is true.
  Result<std::string> hindrance(const ask::Drained& question) const;
  std::vector<Estate> estates(const ask::Drained& question) const;
  std::uint64_t basis(const ask::Drained& question) const;  // see Departure

 private:
  Result<std::set<NodeId>> ids_of(const std::vector<std::string>& addresses) const;
  Result<> check_who_stays(const std::set<NodeId>& leaving) const;

  Roster& roster_;
  const Nodes& nodes_;
  const Deeds& deeds_;
  const SeedFiles& seeds_;
  const Supervisors& supervisors_;
};

}  // namespace tidewright::control
