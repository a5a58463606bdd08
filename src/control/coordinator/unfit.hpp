// The nodes that cannot step one job. For its placement they count as slow, so that the others take their
// shards and blocks. They keep their copies, and their part in other jobs.
#pragma once

#include "control/coordinator/census.hpp"
#include "job/activity.hpp"

namespace tidewright::control {

class Unfit {
 public:
  void report(NodeId node, const std::optional<job::Unfitness>& unfitness);

  // One living node's trouble, if any has one.
  std::string reason(const membership::View& view) const;
  bool is_any(const membership::View& view) const { return !reason(view).empty(); }
  bool is_every(const membership::View& view) const;
  // The cluster as the job's placement should see it. The answer lasts until the next call.
  Census apply_to(const Census& census);

 private:
  std::map<NodeId, job::Unfitness> nodes_;
  membership::View view_;
  std::vector<NodeFacts> facts_;
};

}  // namespace tidewright::control
