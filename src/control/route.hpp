// Who gathers a node's reports: its group's gatherer, or another relay while that fails to pass them on.
// The coordinator answers through the same node. Cut links are for the network to go round.
#pragma once

#include <random>

#include "control/pace.hpp"
#include "membership/view.hpp"

namespace tidewright::control {

// A group's gatherer and its deputy: the first of its living nodes, the present before the slow, and
// never the coordinator, which has enough to do. Whole machines fail, so the deputy is on another host
// if it can be. Either may be no_node.
std::array<NodeId, 2> relays_of_group(const membership::View& view, std::size_t group);

class Route {
 public:
  // A node that is its own relay talks to the coordinator directly.
  NodeId relay() const { return relay_; }

  // Returns to the gatherer if there is a new one, or a new coordinator, or if the relay is absent.
  void set_view(const membership::View& view, NodeId self);
  // The relay has failed: tries the deputy, and then the relays of other groups.
  void fail_over(const membership::View& view, NodeId self, std::mt19937_64& random, Duration now);
  // That does not last, or in time the tree would fall apart.
  void straighten(Duration now);

 private:
  NodeId usual_ = no_node, relay_ = no_node, coordinator_ = no_node;
  std::uint32_t failures_ = 0;
  Duration failed_at_{};
};

}  // namespace tidewright::control
