// Keeps the legs of an unfinished job's high-water mark in three nodes' deeds, so that they outlive a move or
// a lost registry, even if both holders of a leg then start on old copies of their folders.
// The registry is given no more legs than these disks have confirmed, and `stored_until` follows the
// registry.
#pragma once

#include "control/coordinator/nodes.hpp"
#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {

class MarkCopies {
 public:
  void report(NodeId node, JobId id, const store::Filed& filed);
  // The most that any node has reported since the job was last done or deleted.
  std::uint32_t highest(JobId id) const { return jobs_.contains(id) ? jobs_.at(id).highest : 0; }
  // Once a pulse. A job has one rise under way at a time.
  void spread(const Supervisors& jobs, Nodes& nodes);
  std::uint32_t confirmed(JobId id) const { return jobs_.contains(id) ? jobs_.at(id).confirmed : 0; }

 private:
  struct Copies {
    std::map<NodeId, std::uint32_t> synced;
    std::uint32_t highest = 0, confirmed = 0, sent = 0;
    Duration first_sent_at{}, due{};
  };

  static void advance(const Supervisor& job, Copies& copies, Nodes& nodes);

  std::map<JobId, Copies> jobs_;
};

}  // namespace tidewright::control
