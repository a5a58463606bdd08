// The nodes that cannot step one job. For its placement they count as slow, so that the others take their
// shards and blocks. They keep their copies, and their part in other jobs.
#pragma once

#include "control/coordinator/blocker.hpp"
#include "control/coordinator/census.hpp"
#include "job/activity.hpp"

namespace tidewright::control {

class Unfit {
 public:
  void report(NodeId node, const std::optional<job::Unfitness>& unfitness);
  // Once for each pulse.
  void review(bool has_job_advanced, Duration now);

  // One living node's trouble, if any has one.
  std::string reason(const membership::View& view) const;
  bool is_any(const membership::View& view) const;  // that placement leaves out
  Blocker blocker(const membership::View& view) const;
  // The cluster as the job's placement should see it. The answer lasts until the next call.
  Census apply_to(const Census& census);
  bool is_left_out(NodeId node) const { return nodes_.contains(node) && !doubted_.contains(node); }

 private:
  std::map<NodeId, job::Unfitness> nodes_;
  // Wind mostly goes and comes for all nodes alike. So work leaves those that lack it only once they have
  // been the same for a while.
  std::set<NodeId> doubted_;
  std::optional<Duration> same_since_;
  bool others_have_wind_ = false;
  membership::View view_;
  std::vector<NodeFacts> facts_;
};

}  // namespace tidewright::control
