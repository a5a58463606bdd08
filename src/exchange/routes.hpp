// The two tiers. A small message for another group first goes to the gateway: the member of the sender's
// group that has the addressee's rank. There it joins the group's other messages for that node, and they
// cross as one frame. Every node is a gateway, so there is no leader to overload. Bulk goes direct.
#pragma once

#include <array>
#include <vector>

#include "membership/groups.hpp"

namespace tidewright::exchange {

// Up to here a node can afford a link to every other, and gateways only add copies.
// It is the one size of cluster at which behaviour changes.
constexpr std::size_t all_direct_nodes_max = 128;

class Routes {
 public:
  Routes() = default;
  Routes(std::size_t nodes, NodeId self);

  bool is_direct(NodeId to) const { return ways_[to].direct; }
  bool is_heavy(NodeId to) const { return ways_[to].heavy; }  // it takes a large share of the particles
  bool uses_gateways() const { return ways_.size() > all_direct_nodes_max; }

  // Where to hand a message for `to`, best first. Some may be this node itself, and are to be skipped.
  std::array<NodeId, 6> next_stops(NodeId to) const;
  // Nodes to go round by when those fail. They are far from this one and from each other, since what cuts
  // one link mostly cuts those of the same machine or rack.
  std::array<NodeId, 4> detours(NodeId to) const;

  // Streams that fill frames by themselves go direct, and so do this node's largest streams of particles.
  // `review` picks them, from the traffic since it was last called. Call it about ten times a second.
  void count_stream(NodeId to, std::size_t bytes, bool of_particles) {
    ways_[to].bytes += bytes;
    if (of_particles) ways_[to].particle_bytes += bytes;
  }
  void review();

 private:
  struct Way {
    std::uint64_t bytes = 0, particle_bytes = 0;  // lately
    bool neighbour = false;                       // it is always sent to directly
    bool direct = false;
    bool heavy = true;
  };

  membership::Groups groups_;
  NodeId self_ = no_node;
  std::vector<Way> ways_;
};

}  // namespace tidewright::exchange
