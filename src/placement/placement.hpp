// Which node steps the particles that are bound for a brick. Any answer gives the same bits.
//
// They go to the brick's owner, unless it is far busier than a replica would be. Every sender lists
// a brick's replicas in the same order, so they agree on them without a plan or a message. A replica
// costs a load of the brick, so one is opened readily for a heavy stream and hardly ever for a trickle.
// With no credit anywhere, the particles stay here. journal/replicas-by-backlog.md has the numbers.
#pragma once

#include <unordered_map>

#include "exchange/exchange.hpp"
#include "job/job.hpp"
#include "placement/crowds.hpp"
#include "placement/owners.hpp"

namespace tidewright::placement {

// One job's, on one node. The bricks, the job and the exchange must outlive it.
class Placement {
 public:
  struct Parcel {
    std::uint32_t member = 0;
    std::uint32_t window = 0;
    field::BrickIndex brick = 0;
    std::uint32_t particles = 0;
    double work_us = 0;
    std::optional<field::BrickIndex> from;  // where they were stepped; nothing if their home releases them
    bool stays_in_group = false;            // which then has an owner of its own for every brick
  };
  // How things stand on this node.
  struct Here {
    double backlog_us = 0;
    double visit_ns = 0;  // of a typical particle
  };

  Placement(const field::Bricks& bricks, const job::Job& job, const exchange::Exchange& exchange);

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  void set_block_sizes(const job::BlockSizes& sizes) { owners_.set_block_sizes(sizes); }
  NodeId choose(const Parcel& parcel, const Here& here);
  bool owns(std::uint32_t member, field::BrickIndex brick) {
    return owners_.owner(owners_.servers_of(member), member, brick) == self_;
  }
  // Null unless this node is in the member's team, which is large, and has enough particles to judge by.
  Crowds* crowds_of(std::uint32_t member);
  // Whether the member's particles that set out from here, or their results, may pass through `node`.
  bool relies_on(std::uint32_t member, NodeId node) { return owners_.relies_on(member, node); }
  // The time in which a thread gives each of its particles one visit: the scale of any backlog.
  double round_us(double visit_ns) const;
  // The nodes among which this node's own particles hop.
  Team crew() const { return crew_; }
  // This node's part of the cluster's threads.
  double share() const { return share_; }

 private:
  using Backlog = exchange::Exchange::Backlog;

  // What this node has lately sent to a brick.
  struct Stream {
    double particles = 0;
    double work_us = 0;
    double cluster_work_us = 0;  // a guess at what all nodes like this one have sent
    // By place in the circle: the replicas used in this window, and in the one before.
    std::uint64_t used = 0, used_before = 0;
  };
  struct Streams {
    std::unordered_map<field::BrickIndex, Stream> by_brick;
    double work_us = 0;
    std::uint32_t window = 0;
  };

  void begin_window(Streams& streams, std::uint32_t window, std::uint32_t member);
  double nodes_alike(const Owners::Servers& servers, const Parcel& parcel) const;
  bool is_replica(const Owners::Servers& servers, const Stream& stream) const;  // this node
  Backlog backlog(NodeId node, const Here& here, double unknown_us) const;

  const field::Bricks& bricks_;
  Owners owners_;
  const job::Job& job_;
  const exchange::Exchange& exchange_;
  NodeId self_ = no_node;
  Team crew_;
  double particles_per_thread_ = 0, share_ = 1;
  double thrift_ = 1;                         // multiplies the price of a load
  std::map<std::uint32_t, Streams> streams_;  // by member
  std::map<std::uint32_t, Crowds> crowds_;    // by member
};

}  // namespace tidewright::placement
