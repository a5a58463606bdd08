// Which node steps the particles that are bound for a brick. Any answer gives the same bits.
#pragma once

#include <map>
#include <unordered_map>

#include "exchange/exchange.hpp"
#include "field/brick.hpp"
#include "placement/teams.hpp"

namespace tidewright::placement {

// One job's, on one node. The bricks and the exchange must outlive it.
class Placement {
 public:
  struct Parcel {
    std::uint32_t member = 0;
    std::uint32_t window = 0;
    field::BrickIndex brick = 0;
    std::uint32_t particles = 0;
    std::uint32_t work_us = 0;
    bool from_home = false;
  };
  // How things stand on this node.
  struct Here {
    std::uint64_t backlog_us = 0;
    std::uint64_t round_us = 0;  // for an average thread to give each of its particles one visit
  };

  Placement(const field::Bricks& bricks, const exchange::Exchange& exchange);

  void set_view(std::shared_ptr<const membership::View> view, NodeId self);
  NodeId choose(const Parcel& parcel, const Here& here);
  double particles_per_thread(std::uint64_t particles) const {
    return static_cast<double>(particles) / threads_;
  }

 private:
  struct Block {
    Team team;
    std::vector<std::uint16_t> owners;  // by brick, counted from the team's first node
    std::vector<NodeId> present;        // of the team; or of the cluster, if the team has none
  };

  const Block& blocks_of(std::uint32_t member);
  NodeId owner(std::uint32_t member, field::BrickIndex brick);

  const field::Bricks& bricks_;
  const exchange::Exchange& exchange_;
  std::shared_ptr<const membership::View> view_;
  NodeId self_ = no_node;
  std::uint32_t threads_ = 1;       // of the nodes that are present
  std::map<NodeId, Block> blocks_;  // by the team's first node
};

}  // namespace tidewright::placement
