// Evens out the total cost of nodes that own tiles. Those above a level shed their densest bricks, whose wind
// is cheapest to send for the work that goes with it. The level is the lowest at which the others have room.
#pragma once

#include <map>

#include "placement/blocks.hpp"

namespace tidewright::placement {

// Particles stay on their node if fetching their brick adds no more than this to their work.
constexpr double fetch_share_max = 0.33;

// Costs are seconds of a mean thread, until the end of the run.
struct OwnedBrick {
  std::uint32_t member = 0;
  field::BrickIndex brick = 0;
  NodeId owner = no_node;
  double stepping = 0;
  double reading = 0;  // which stays with the owner
  double sending = 0;  // to one other node, for each of the two
  job::TileKey tile = 0;

  // So much work stays where it is, and has its wind sent to it.
  bool is_dense() const { return stepping * fetch_share_max > 2 * sending; }
};

struct Shedding {
  double level = 0;              // the cost for each thread of the busiest node
  std::vector<OwnedBrick> shed;  // in no order
  std::vector<Share> takers;     // in order of id, with the cost that each has room for
};

// `nodes` are in order of id, with their threads as sizes. `fixed` is the cost that a node has besides. The
// bricks of any other owner are all shed.
Shedding plan_shedding(std::vector<OwnedBrick> bricks, std::span<const Share> nodes,
                       const std::map<NodeId, double>& fixed);

}  // namespace tidewright::placement
