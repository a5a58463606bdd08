// Some machines get much less of their processors than the others, as on a host that is oversold. However
// little such a machine steps or reads, it answers late, and its whole pool waits. As a home it falls behind
// with its chunks, and the job's end waits. journal/starved-machines.md has the numbers.
#pragma once

#include "control/coordinator/census.hpp"

namespace tidewright::control {

// By NodeId: how much of its share of homes each should have. It is 1 for all but a few.
std::vector<double> home_weights(const membership::View& view, std::span<const NodeFacts> nodes);

// The few nodes that a pool is faster without: their tasks get under a third of the usual processor time.
// Only work shows whether one has recovered, so each is tried again after a while, which grows as it fails.
class Starvation {
 public:
  void review(const membership::View& view, std::span<const NodeFacts> nodes, Duration now);
  bool is_starved(NodeId node) const { return node < nodes_.size() && nodes_[node].until.has_value(); }

 private:
  struct Node {
    std::uint64_t incarnation = 0;
    double stepped_s = 0;  // as last reported
    double tried_s = 0;    // of each thread's stepping, since its return
    double pace = 1;       // against the median, when it was found starved
    std::optional<Duration> until;
    Duration hold{};  // the last
  };

  void hold(Node& node, double pace, std::size_t held_max, Duration now);

  std::vector<Node> nodes_;
};

}  // namespace tidewright::control
