// The two tiers. A letter for another group first goes to the gateway: the member of the sender's
// group that has the addressee's rank. There it joins the group's other letters for that node, and
// they cross as one message. Every node is a gateway, so there is no leader to overload.
//
// Where groups are many they stand in rows, and a letter for another row and column goes by a corner.
// That third stop spares links, and fuller batches cross them. journal/two-tiers.md has the numbers.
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

  bool is_direct(NodeId to) const { return ways_[to].direct || (crew_.includes(to) && to != self_); }
  bool is_heavy(NodeId to) const { return ways_[to].heavy; }  // it takes a large share of the particles

  // These nodes are sent to directly as well, until the next call.
  void set_crew(membership::Nodes crew) { crew_ = crew; }

  // Where to hand a letter for `to`, best first. Some may be this node itself, and are to be skipped.
  std::array<NodeId, 7> next_stops(NodeId to) const;
  // Nodes to go round by when those fail. They are far from this one and from each other, since what cuts
  // one link mostly cuts those of the same machine or rack.
  std::array<NodeId, 4> detours(NodeId to) const;
  bool are_far_apart(NodeId one, NodeId other) const;  // a corner lies between their groups
  // Of the longest route while all links work, counting the addressee.
  int stops_max() const { return row_size_ < groups_.count() ? 3 : 2; }

  // This node's largest streams of particles go direct, since a gateway has nothing to add to them.
  // `review` picks them, from the traffic since it was last called.
  void count_stream(NodeId to, std::size_t bytes) { ways_[to].streamed_bytes += bytes; }
  void review();

 private:
  struct Way {
    std::uint64_t streamed_bytes = 0;
    bool neighbour = false;  // it is always sent to directly
    bool direct = false;
    bool heavy = true;
  };

  NodeId corner(std::size_t in_row_of, std::size_t in_column_of) const;  // this node, if there is none

  membership::Groups groups_;
  std::size_t row_size_ = 1;  // in groups
  NodeId self_ = no_node;
  membership::Nodes crew_;
  std::vector<Way> ways_;
};

}  // namespace tidewright::exchange
