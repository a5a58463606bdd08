// The two tiers. A small message for another group first goes to the gateway: the member of the sender's
// group that has the addressee's rank. There it joins the group's other messages for that node, and they
// cross as one frame. Every node is a gateway, so there is no leader to overload. Bulk goes direct.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "membership/groups.hpp"

namespace tidewright::exchange {

// Up to here a node can afford a link to every other, and gateways only add copies.
constexpr std::size_t all_direct_nodes_max = 128;

class Routes {
 public:
  Routes() = default;
  Routes(std::size_t nodes, NodeId self);

  // Besides its own group and rank, it always sends directly to these.
  void set_partners(std::span<const NodeId> partners);

  bool is_direct(NodeId to) const { return ways_[to].direct; }
  bool is_heavy(NodeId to) const { return ways_[to].heavy; }  // it takes a large share of the particles
  std::size_t nodes() const { return ways_.size(); }
  bool uses_gateways() const { return ways_.size() > all_direct_nodes_max; }

  // The usual gateway to a node that is not sent to directly, and the one in that node's own group.
  // Either may be this node itself, and is then to be skipped.
  std::array<NodeId, 2> gateways(NodeId to) const;

  // Streams that fill frames by themselves go direct, and so do this node's largest streams of particles.
  // `review` picks them, from the traffic since it was last called, a few `tenths` of a second ago.
  void count_stream(NodeId to, std::size_t bytes, bool of_particles) {
    ways_[to].bytes += bytes;
    if (of_particles) ways_[to].particle_bytes += bytes;
  }
  void review(std::uint64_t tenths, bool only_bulk);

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
