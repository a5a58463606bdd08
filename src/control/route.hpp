// A node's way to the coordinator: through one relay, which is normally its group's gatherer.
// The coordinator answers by the way that a node's last report came.
#pragma once

#include <optional>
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

  // A relay is proven once a report that went through it has been acknowledged.
  void on_report(std::uint64_t serial);
  void on_acknowledged(std::uint64_t serial);

  // Returns to the gatherer if there is a new one, or a new coordinator, or if the relay is absent.
  void set_view(const membership::View& view, NodeId self);
  // The relay does not work: tries the last that did, the deputy, and then the relays of other groups.
  void detour(const membership::View& view, NodeId self, std::mt19937_64& random, Duration now);
  // A detour is not kept for ever, or in time the tree would fall apart. Each vain return doubles the wait.
  void straighten(Duration now);

 private:
  NodeId search(const membership::View& view, NodeId self, std::mt19937_64& random);
  void take(NodeId relay);

  NodeId usual_ = no_node, relay_ = no_node, coordinator_ = no_node;
  NodeId proven_ = no_node;
  std::optional<std::uint64_t> first_serial_;  // of the reports through `relay_`
  std::uint32_t searches_ = 0;
  std::uint32_t returns_ = 0;  // to the gatherer, since it last worked
  Duration detoured_at_{};
};

}  // namespace tidewright::control
