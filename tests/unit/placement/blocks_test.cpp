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
  const auto owners =
      cut_into_blocks({field, {{8, 8, 8}, {1, 1, 1}}}, std::vector<Share>{{}, {}, {2, 2}, {}, {}, {}, {}});
  for (int node = 0; node < 7; ++node)
    EXPECT_NEAR(std::ranges::count(owners, node), node == 2 ? 204.8 : 51.2, 1.5);
}

TEST(Blocks, EightNodesGetTheEightOctants) {
  const field::Description field = cube();
  const field::Bricks bricks(field, {{8, 8, 8}, {1, 1, 1}});
  const auto owners = cut_into_blocks(bricks, std::vector<Share>(8));
  for (field::BrickIndex brick = 0; brick < bricks.count(); ++brick) {
    const auto [x, y, z] = bricks.place_of(brick);
    EXPECT_EQ(owners[brick], z / 4 * 4 + y / 4 * 2 + x / 4);
  }
}

TEST(Blocks, NewSizesMoveFewBricks) {
  const field::Description field = cube();
  const field::Bricks bricks(field, {{8, 8, 8}, {1, 1, 1}});
  std::vector<Share> shares(8, {.size = 64});
  const auto before = cut_into_blocks(bricks, shares);
  for (int node = 0; node < 4; ++node) shares[node].size = 80;
  const auto after = cut_into_blocks(bricks, shares);
  EXPECT_NEAR(std::ranges::count(after, 0), 71, 1.5);
  EXPECT_LT(
      std::inner_product(before.begin(), before.end(), after.begin(), 0, std::plus(), std::not_equal_to()),
      60);
}

}  // namespace
}  // namespace tidewright::placement
