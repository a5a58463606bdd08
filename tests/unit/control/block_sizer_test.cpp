#include "control/coordinator/block_sizer.hpp"

#include <gtest/gtest.h>

namespace tidewright::control {
namespace {

using membership::Standing;

struct Sizing {
  membership::View view;
  BlockSizer sizer;

  Sizing(std::size_t nodes, std::uint32_t members)
      : view{.members = std::vector<membership::Member>(nodes, {.standing = Standing::present})},
        sizer(members) {}

  // A period in which each node works for this share of its time.
  job::BlockSizes after(const std::vector<double>& shares, double as_replica = 0) {
    for (std::size_t node = 0; node < shares.size(); ++node)
      sizer.add(static_cast<NodeId>(node), {}, {shares[node], shares[node] * as_replica}, 1);
    sizer.review(view);
    return sizer.sizes();
  }
};

TEST(BlockSizer, EvensOutWorkThatStaysWhereItIs) {
  Sizing sizing(4, 1);
  const std::vector<double> densities{0.3, 0.8, 0.8, 0.4};
  std::vector<double> shares = densities;
  for (int period = 0; period < 6; ++period) {
    const job::BlockSizes sizes = sizing.after(shares);
    for (std::size_t node = 0; node < sizes.size(); ++node)
      shares[node] = densities[node] * sizes[node] / job::even_block_size;
  }
  EXPECT_LT(std::ranges::max(shares) / std::ranges::min(shares), 1.4);
}

TEST(BlockSizer, LeavesACrowdThatMovesToTheReplicas) {
  Sizing sizing(3, 1);
  sizing.after({0.9, 0.3, 0.3});
  sizing.after({0.3, 0.9, 0.3});
  EXPECT_TRUE(sizing.after({0.3, 0.3, 0.9}).empty());
}

TEST(BlockSizer, EvensBlocksOutAgainWhileReplicasDoTheWork) {
  Sizing sizing(2, 1);
  sizing.after({0.9, 0.3});
  job::BlockSizes sizes = sizing.after({0.9, 0.3});
  EXPECT_LT(sizes.at(0), sizes.at(1));
  for (int period = 0; period < 8; ++period) sizes = sizing.after({0.9, 0.3}, 0.5);
  EXPECT_EQ(sizes, job::BlockSizes(2, job::even_block_size));
}

TEST(BlockSizer, ComparesANodeOnlyWithThePresentOnesOfItsTeam) {
  Sizing sizing(6, 2);
  sizing.view.members[2].standing = Standing::slow;
  for (int period = 0; period < 3; ++period)
    EXPECT_TRUE(sizing.after({0.9, 0.9, 0.1, 0.3, 0.3, 0.3}).empty());
}

TEST(BlockSizer, LeavesAnIdleTeamAlone) {
  Sizing sizing(3, 1);
  for (int period = 0; period < 3; ++period) EXPECT_TRUE(sizing.after({0.1, 0, 0}).empty());
}

TEST(BlockSizer, KeepsSizesWithinBoundsWhenTheyChangeNothing) {
  Sizing sizing(8, 1);
  job::BlockSizes sizes;
  for (int period = 0; period < 100; ++period) sizes = sizing.after({1, 1, 1, 1, 1, 1, 1, 0});
  EXPECT_GE(std::ranges::min(sizes), job::even_block_size / 4);
  EXPECT_EQ(sizes.back(), job::even_block_size * 5 / 2);
}

}  // namespace
}  // namespace tidewright::control
