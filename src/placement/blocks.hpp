// Cuts a grid of bricks into compact blocks, one for each node of a team.
#pragma once

#include <vector>

#include "field/brick.hpp"

namespace tidewright::placement {

// For each brick, the index in `weights` of its owner. A block's size follows its weight, and
// blocks with near indices are near each other, so that a group's blocks are neighbours.
std::vector<std::uint16_t> cut_into_blocks(const field::Bricks& bricks,
                                           const std::vector<std::uint32_t>& weights);

}  // namespace tidewright::placement
