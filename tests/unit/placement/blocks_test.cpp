#include "placement/blocks.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

namespace tidewright::placement {
namespace {

field::Description cube() {
  field::Description field;
  field.variables.resize(3);
  for (field::Axis& axis : field.axes) {
    axis.points.resize(65);
    std::iota(axis.points.begin(), axis.points.end(), 0);
  }
  return field;
}

TEST(Blocks, SizesFollowTheWeights) {
  const field::Description field = cube();
  const auto owners = cut_into_blocks({field, {{8, 8, 8}, {1, 1, 1}}}, {1, 1, 4, 1, 1, 1, 1});
  for (int node = 0; node < 7; ++node)
    EXPECT_NEAR(std::ranges::count(owners, node), node == 2 ? 204.8 : 51.2, 1.5);
}

TEST(Blocks, EightNodesGetTheEightOctants) {
  const field::Description field = cube();
  const field::Bricks bricks(field, {{8, 8, 8}, {1, 1, 1}});
  const auto owners = cut_into_blocks(bricks, std::vector<std::uint32_t>(8, 1));
  for (field::BrickIndex brick = 0; brick < bricks.count(); ++brick) {
    const auto [x, y, z] = bricks.place_of(brick);
    EXPECT_EQ(owners[brick], z / 4 * 4 + y / 4 * 2 + x / 4);
  }
}

}  // namespace
}  // namespace tidewright::placement
