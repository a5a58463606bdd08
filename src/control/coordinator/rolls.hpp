// Leads one job's roll calls (job/roll.hpp), one at a time in each pool. The nodes say when one is needed.
// A node that is lost meanwhile does not begin it anew, or none would end while losses are frequent.
#pragma once

#include <map>

#include "control/coordinator/census.hpp"
#include "job/roll.hpp"
#include "placement/pools.hpp"

namespace tidewright::control {

class Rolls {
 public:
  void report(NodeId node, const job::RollReport& report) { reports_[node] = report; }
  void forget(NodeId node) { reports_.erase(node); }
  // A new coordinator may take a node for absent for a moment, and leave it its shards.
  void note_homes_placed(const membership::View& view) { placed_in_view_ = view.version; }

  // Whether the next pulse will begin a stage.
  bool is_due(const Census& census, const placement::Pools& pools) const;
  bool is_calling(std::uint32_t pool) const {
    return pool < calls_.size() && calls_[pool].roll.stage != job::Roll::Stage::none;
  }
  std::vector<job::Roll> for_pulse(const Census& census, const placement::Pools& pools);

 private:
  struct Call {
    job::Roll roll;
    Duration stage_began_at{};
  };
  using Nodes = std::span<const NodeId>;  // of its pool

  bool is_finished(const Call& call, Nodes nodes, const Census& census) const;
  bool is_wanted(Nodes nodes, const membership::View& view) const;
  bool is_due(const Call& call, Nodes nodes, const Census& census) const;
  void advance(Call& call, Nodes nodes, const Census& census);
  job::Roll begin(Nodes nodes, const membership::View& view);

  std::map<NodeId, job::RollReport> reports_;
  std::vector<Call> calls_;  // by pool
  std::uint64_t begun_ = 0;
  std::uint64_t placed_in_view_ = 0;
};

}  // namespace tidewright::control
