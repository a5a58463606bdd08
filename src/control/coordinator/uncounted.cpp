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
  if (!job.is_mark_in_doubt()) return {};
  DiskSet disks;
  std::size_t nodes_in_doubt = 0;
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const std::size_t before = disks.size();
    for (const DiskId disk : roster.disks_since(node, job.place()))
      if (!is_counted(node, disk, job.id(), census)) disks.push_back(disk);
    nodes_in_doubt += disks.size() > before || !census.view.alive(node) ? 1 : 0;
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

bool may_hide_legs(const Supervisor& job, const Roster& roster, const Census& census) {
  std::size_t nodes = 0;
  for (NodeId node = 0; !job.uncounted().empty() && node < census.nodes.size() && nodes < 2; ++node)
    nodes += has_uncounted_disk(node, job, roster, census) ? 1 : 0;
  return nodes >= 2;
}

}  // namespace tidewright::control
