#include "control/coordinator/uncounted.hpp"

namespace tidewright::control {
namespace {

// Whether the catalog has all that this disk holds of the job.
bool is_counted(NodeId node, DiskId disk, JobId job, const Census& census) {
  const NodeStatus& status = census.nodes[node].status;
  return census.view.alive(node) && census.view.members[node].disk == disk && status.ready &&
         !status.disk.unseen.includes(job);
}

}  // namespace

Uncounted uncounted_disks(const Supervisor& job, const Roster& roster, const Census& census) {
  DiskSet disks;
  std::size_t nodes_in_doubt = 0;
  const bool has_lost_legs = job.legs_stored() < job.most_legs_stored();
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const membership::Member& member = census.view.members[node];
    // A node that has restarted may be on an old copy of its folder.
    const bool has_restarted =
        job.was_restored() || !roster.has_run_since_before(node, member.incarnation, job.place());
    const std::size_t before = disks.size();
    for (const DiskId disk : roster.disks_since(node, job.place()))
      if (!is_counted(node, disk, job.id(), census)) disks.push_back(disk);
    if (disks.size() == before && has_restarted && has_lost_legs)
      std::ranges::copy(roster.disks_since(node, job.place()), std::back_inserter(disks));
    nodes_in_doubt += disks.size() > before || !census.view.alive(node) || has_restarted ? 1 : 0;
  }
  // Whatever was stored went to two nodes, so one alone hides nothing.
  if (nodes_in_doubt <= 1 || disks.empty()) return {};
  return {disks, job.is_first_coordinator() ? job.most_legs_stored() : job.outline().legs()};
}

// The roster drops the disks of a node that is forgotten.
bool has_uncounted_disk(NodeId node, const Supervisor& job, const Roster& roster, const Census& census) {
  return std::ranges::any_of(roster.disks_since(node, job.place()), [&](DiskId disk) {
    return std::ranges::count(job.uncounted().disks, disk) > 0 && !is_counted(node, disk, job.id(), census);
  });
}

bool may_have_gone_back(NodeId node, const Supervisor& job, const Roster& roster) {
  return job.legs_stored() < job.uncounted().legs_confirmed &&
         std::ranges::find_first_of(job.uncounted().disks, roster.disks_since(node, job.place())) !=
             job.uncounted().disks.end();
}

}  // namespace tidewright::control
