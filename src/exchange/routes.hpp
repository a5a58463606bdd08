// The two tiers. A letter for another group first goes to the gateway: the member of the sender's
// group that has the addressee's rank. There it joins the group's other letters for that node, and
// they cross as one message. Every node is a gateway, so there is no leader to overload.
#pragma once

#include <array>
#include <vector>

#include "membership/groups.hpp"
#include "membership/nodes.hpp"

namespace tidewright::exchange {

// Up to here a node can afford a link to every other, and gateways only add copies.
constexpr std::size_t all_direct_nodes_max = 64;

class Routes {
 public:
  Routes() = default;
  Routes(std::size_t nodes, NodeId self);

  // The nodes that this one may always send to directly: its group, and its rank in other groups.
  const std::vector<NodeId>& neighbours() const { return neighbours_; }
  bool is_direct(NodeId to) const { return ways_[to].direct || (crew_.includes(to) && to != self_); }
  bool is_heavy(NodeId to) const { return ways_[to].heavy; }  // it takes a large share of the particles

  // These nodes are sent to directly as well, until the next call.
  void set_crew(membership::Nodes crew) { crew_ = crew; }

  // Where to hand a letter for `to`, best first. Some may be this node itself, and are to be skipped.
  std::array<NodeId, 6> first_legs(NodeId to) const;

  // This node's largest streams of particles go direct, since a gateway has nothing to add to them.
  // `review` picks them, from the traffic since it was last called.
  void count_stream(NodeId to, std::size_t bytes) { ways_[to].streamed_bytes += bytes; }
  void review();

 private:
  struct Way {
    std::uint64_t streamed_bytes = 0;
    bool neighbour = false;
    bool direct = false;
    bool heavy = true;
  };

  membership::Groups groups_;
  NodeId self_ = no_node;
  membership::Nodes crew_;
  std::vector<Way> ways_;
  std::array<std::size_t, 2> radices_{};  // 0 for two legs
  std::vector<NodeId> neighbours_;
};

}  // namespace tidewright::exchange
