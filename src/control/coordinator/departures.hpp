// Nodes that leave: whether they may be drained or forgotten, and whether those that drain are safe to stop.
#pragma once

#include "control/coordinator/deeds.hpp"
#include "control/coordinator/uncounted.hpp"

namespace tidewright::control {

class Departures {
 public:
  Departures(Roster& roster, const Nodes& nodes, const Deeds& deeds, const SeedFiles& seeds,
             const Sites& sites, const Supervisors& supervisors)
      : roster_(roster),
        nodes_(nodes),
        deeds_(deeds),
        seeds_(seeds),
        sites_(sites),
        supervisors_(supervisors) {}

  // Has the change written, unless it is refused or outdated.
  Result<std::optional<Outdated>> begin(const ask::SetService& change);
  // Whether it is in the registry and the view.
  bool is_made(const ask::SetService& change) const;
  // Of the disks that have noted every change so far.
  Safety notes(Counted counted) const;
  Duration unchanged_for() const { return nodes_.census().now - changed_at_; }

  DiskSet uncounted(const Supervisor& job) const { return uncounted_disks(job, roster_, nodes_.census()); }
  bool may_have_more(const Supervisor& job) const { return may_hide_legs(job, roster_, nodes_.census()); }

  // What is yet to be done before these nodes may stop; or nothing, if all that nodes have claimed is true.
  Result<std::string> hindrance(const ask::Drained& question) const;
  std::vector<Estate> estates(const ask::Drained& question) const;
  std::uint64_t basis(const ask::Drained& question) const;  // see Departure

 private:
  Result<std::set<NodeId>> ids_of(const std::vector<std::string>& addresses) const;
  Result<> check_who_stays(const std::set<NodeId>& leaving) const;
  // What the change leaves the node with: one that was forgotten, and has come back since, is serving.
  membership::Service service_after(const ask::SetService& change, NodeId node) const;
  // Why the node may have what the job has on no other, though it does not offer it. Empty if it cannot.
  std::string why_it_may_hide(NodeId node, const Supervisor& job) const;

  Roster& roster_;
  const Nodes& nodes_;
  const Deeds& deeds_;
  const SeedFiles& seeds_;
  const Sites& sites_;
  const Supervisors& supervisors_;
  Duration changed_at_ = nodes_.census().now;
};

}  // namespace tidewright::control
