// Gives tiles to other nodes than their fixed owners. Sparse particles cost little more than their wind, so
// to shed them gains little, and they are balanced by whole tiles, which take their reading with them.
//
// Both functions change the owners of `bricks`. `nodes` are in order of id, with their threads as sizes.
#pragma once

#include "placement/shedding.hpp"

namespace tidewright::placement {

// If one member's tiles are many and about equally filled, gives each node one run of them, by its part.
// Neighbours on one node exchange no halo and no particles.
void deal_in_runs(std::span<OwnedBrick> bricks, std::span<const Share> nodes,
                  const std::map<NodeId, double>& parts);

// Moves tiles from nodes that would have too much even without their crowds, to those with the least.
// `unlisted` is the stepping that each node has besides. It stops once the share `movable` of the wind has
// moved, and returns what is left of that.
double relieve_owners(std::span<OwnedBrick> bricks, std::span<const Share> nodes,
                      const std::map<NodeId, double>& unlisted, double movable);

}  // namespace tidewright::placement
