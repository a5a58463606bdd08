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

DiskSet uncounted_disks(const Supervisor& job, const Roster& roster, const Census& census) {
  DiskSet disks;
  std::size_t nodes_in_doubt = 0;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const membership::Member& member = census.view.members[node];
    const std::size_t before = disks.size();
    for (const DiskId disk : roster.disks_since(node, job.place()))
      if (!is_counted(node, disk, job.id(), census)) disks.push_back(disk);
    // A node that has restarted may be on an old copy of its folder.
    const bool has_all_it_took = disks.size() == before && census.view.alive(node) && !job.was_restored() &&
                                 roster.has_run_since_before(node, member.incarnation, job.place());
    nodes_in_doubt += has_all_it_took ? 0 : 1;
  }
  // Whatever was stored went to two nodes, so one alone hides nothing.
  return nodes_in_doubt > 1 ? disks : DiskSet();
}

// The roster drops the disks of a node that is forgotten.
bool has_uncounted_disk(NodeId node, const Supervisor& job, const Roster& roster, const Census& census) {
  return std::ranges::any_of(roster.disks_since(node, job.place()), [&](DiskId disk) {
    return std::ranges::count(job.uncounted(), disk) > 0 && !is_counted(node, disk, job.id(), census);
  });
}

}  // namespace tidewright::control
