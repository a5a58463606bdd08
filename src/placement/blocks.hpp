// Cuts a grid of bricks into compact blocks, one for each node of a team.
#pragma once

#include <span>
#include <vector>

#include "field/brick.hpp"

namespace tidewright::placement {

// A block holds bricks in proportion to the product of these.
struct Share {
  std::uint32_t threads = 1;  // in any unit
  std::uint32_t size = 1;

  auto operator<=>(const Share&) const = default;
};

// For each brick, the index in `shares` of its owner. Blocks with near indices are near each other, so that
// a group's blocks are neighbours. Other sizes move the borders, but never turn them, so few bricks change
// hands.
std::vector<std::uint16_t> cut_into_blocks(const field::Bricks& bricks, std::span<const Share> shares);

}  // namespace tidewright::placement
