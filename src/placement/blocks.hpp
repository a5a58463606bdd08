// Blocks: the bricks that a cut gives each node. How a cut is made from the work, and how it is read.
#pragma once

#include <span>

#include "job/cut.hpp"
#include "job/job.hpp"

namespace tidewright::placement {

struct Share {
  NodeId node = no_node;
  double size = 0;
};

struct WeightedBrick {
  field::BrickIndex brick = 0;
  double work = 0;
};

// Bisects a member's space by work among these nodes, in proportion to their shares. A brick may occur twice.
// Planes keep the axes of `before`, if there is one, where that costs little, so that fewer particles move.
// There must be a node and a brick.
job::Cut::Tree cut_by_work(const job::BrickGrid& grid, std::vector<WeightedBrick> bricks,
                           std::span<const Share> nodes, const job::Cut::Tree* before);

// The nodes that own a brick, with shares that add up to 1. Most bricks have one. The tree may be malformed,
// and then there may be none.
void find_owners(const job::BrickGrid& grid, const job::Cut::Tree& tree, field::BrickIndex brick,
                 std::vector<Share>& owners);

}  // namespace tidewright::placement
