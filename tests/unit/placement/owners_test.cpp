#include "placement/owners.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <map>

namespace tidewright::placement {
namespace {

constexpr std::size_t nodes = 102;
const Seats seats = Seats::in_order(nodes);
const job::BrickGrid grid{.tile = {2400, 16, 12}};

// Of the tiles in these rows and layers.
std::vector<NodeId> owners_of(int rows, int layers, job::NodeSpan span, const NodeFilter& can_serve) {
  std::vector<NodeId> owners;
  for (int layer = 0; layer < layers; ++layer)
    for (int row = 0; row < rows; ++row)
      owners.push_back(owner_of(grid, 0, {0, 16 * row, 12 * layer}, {seats, span}, can_serve));
  return owners;
}

std::map<NodeId, int> counts_of(const std::vector<NodeId>& owners) {
  std::map<NodeId, int> counts;
  for (const NodeId node : owners) ++counts[node];
  return counts;
}

bool any(NodeId) { return true; }

TEST(Owners, EveryNodeHasAboutAsManyTiles) {
  const auto counts = counts_of(owners_of(75, 10, {0, nodes}, any));
  ASSERT_EQ(counts.size(), nodes);
  for (const auto& [node, tiles] : counts) EXPECT_NEAR(tiles, 7.4, 1.5) << node;
}

TEST(Owners, APlumeIsSpreadOverManyNodes) {
  for (const auto& [node, tiles] : counts_of(owners_of(20, 5, {0, nodes}, any))) EXPECT_LE(tiles, 2) << node;
}

TEST(Owners, MembersOfOneSpanHaveTheSameTileOnDifferentNodes) {
  std::vector<NodeId> owners(8);
  for (std::uint32_t member = 0; member < 8; ++member)
    owners[member] = owner_of(grid, member, {}, {seats, {0, 16}}, any);
  EXPECT_EQ(counts_of(owners).size(), 8);
}

TEST(Owners, ANodeAtTheEndOfASpanHasItsPart) {
  auto counts = counts_of(owners_of(100, 10, {3.5, 6}, any));
  ASSERT_EQ(counts.size(), 3);
  EXPECT_NEAR(counts[3], 200, 20);
  EXPECT_NEAR(counts[4], 400, 20);
}

TEST(Owners, ALostNodesTilesAreScatteredAndNoOtherMoves) {
  const auto before = owners_of(75, 10, {0, nodes}, any);
  const auto after = owners_of(75, 10, {0, nodes}, [](NodeId node) { return node != 40; });
  std::vector<NodeId> heirs;
  for (std::size_t tile = 0; tile < before.size(); ++tile) {
    EXPECT_EQ(before[tile] != after[tile], before[tile] == 40);
    if (before[tile] == 40) heirs.push_back(after[tile]);
  }
  EXPECT_GE(counts_of(heirs).size(), heirs.size() - 1);
}

TEST(Owners, ASpanWithNoNodeLeftIsServedByOthers) {
  for (const NodeId node : owners_of(10, 2, {0, 4}, [](NodeId id) { return id >= 4; })) {
    EXPECT_GE(node, 4);
    EXPECT_LT(node, nodes);
  }
}

TEST(Owners, AMalformedSpanGivesSomeNodeAndNoNodeGivesNone) {
  for (const job::NodeSpan span : {job::NodeSpan{}, {5, 1e30}, {NAN, 3}, {-4, 2}})
    EXPECT_LT(owner_of(grid, 0, {}, {seats, span}, any), nodes);
  EXPECT_EQ(owner_of(grid, 0, {}, {seats, {0, nodes}}, [](NodeId) { return false; }), no_node);
}

}  // namespace
}  // namespace tidewright::placement
