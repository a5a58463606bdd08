// Leads one job's roll calls (job/roll.hpp), one at a time. The nodes say when one is needed.
// A node that is lost meanwhile does not begin it anew, or none would end while losses are frequent.
#pragma once

#include <map>

#include "control/coordinator/census.hpp"
#include "job/roll.hpp"

namespace tidewright::control {

class Rolls {
 public:
  void report(NodeId node, const job::RollReport& report) { reports_[node] = report; }
  void forget(NodeId node) { reports_.erase(node); }
  // A new coordinator may take a node for absent for a moment, and leave it its shards.
  void note_homes_placed(const membership::View& view) { placed_in_view_ = view.version; }

  // Whether the next pulse will begin a stage.
  bool is_due(const Census& census) const;
  const job::Roll& for_pulse(const Census& census);

 private:
  bool is_finished(const Census& census) const;
  bool is_wanted(const membership::View& view) const;
  void advance(const Census& census);
  void begin(const membership::View& view);

  std::map<NodeId, job::RollReport> reports_;
  job::Roll roll_;
  Duration stage_began_at_{};
  std::uint64_t placed_in_view_ = 0;
};

}  // namespace tidewright::control
