// Some machines get much less of their processors than the others, as on a host that is oversold. However
// little such a machine steps or reads, it answers late, and its whole pool waits. As a home it falls behind
// with its chunks, and the job's end waits. journal/starved-machines.md has the numbers.
#pragma once

#include "control/coordinator/census.hpp"

namespace tidewright::control {

// By NodeId: how much of its share of homes each should have. It is 1 for all but a few.
std::vector<double> home_weights(const membership::View& view, std::span<const NodeFacts> nodes);

// The few nodes that a pool is faster without. Only stepping shows whether one has recovered, so each is
// tried again after a while, which grows as long as it fails.
class Starvation {
 public:
  void review(const membership::View& view, std::span<const NodeFacts> nodes, Duration now);
  bool is_starved(NodeId node) const { return node < nodes_.size() && nodes_[node].until.has_value(); }

 private:
  struct Node {
    std::uint64_t incarnation = 0;
    std::optional<Duration> until;
    Duration hold{};                // the last; it is forgotten once the node has long been sound
    double stepping_at_return = 0;  // seconds of each thread
  };

  std::vector<Node> nodes_;
};

}  // namespace tidewright::control
