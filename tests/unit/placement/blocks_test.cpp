#include "placement/members.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tidewright::placement {
namespace {

const job::BrickGrid grid{.counts = {20, 10, 4}};
constexpr field::BrickIndex bricks = 20 * 10 * 4;

std::vector<Share> equal_nodes(NodeId count) {
  std::vector<Share> nodes;
  for (NodeId node = 0; node < count; ++node) nodes.push_back({node, 1});
  return nodes;
}

std::vector<WeightedBrick> everywhere(double work) {
  std::vector<WeightedBrick> all;
  for (field::BrickIndex brick = 0; brick < bricks; ++brick) all.push_back({brick, work / bricks});
  return all;
}

using Demand = std::map<std::uint32_t, std::vector<WeightedBrick>>;

std::map<std::uint32_t, job::Cut::Tree> cut_all(const job::BrickGrid& bricks_grid, const Demand& demand,
                                                std::span<const Share> nodes) {
  std::map<std::uint32_t, MemberDemand> members;
  for (const auto& [member, its_bricks] : demand)
    for (const WeightedBrick& brick : its_bricks) members[member].work += brick.work;
  std::map<std::uint32_t, job::Cut::Tree> trees;
  for (const auto& [member, shares] : share_nodes(members, nodes))
    trees[member] = cut_by_work(bricks_grid, demand.at(member), shares, nullptr);
  return trees;
}

struct Outcome {
  std::map<NodeId, double> work;
  std::map<NodeId, std::set<std::pair<std::uint32_t, field::BrickIndex>>> bricks;
};

Outcome cut(const Demand& demand, std::span<const Share> nodes) {
  Outcome outcome;
  std::vector<Share> owners;
  for (const auto& [member, tree] : cut_all(grid, demand, nodes))
    for (const auto [brick, work] : demand.at(member)) {
      find_owners(grid, tree, brick, owners);
      for (const auto [node, share] : owners) {
        outcome.work[node] += work * share;
        outcome.bricks[node].emplace(member, brick);
      }
    }
  return outcome;
}

TEST(Blocks, EachNodeGetsWorkInProportionToItsShareHoweverUnevenTheWork) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 50; ++round) {
    std::vector<Share> nodes = equal_nodes(1 + random() % 120);
    double shares = 0, all = 0;
    for (Share& node : nodes) shares += node.size = 1 + static_cast<double>(random() % 8);
    Demand demand;
    for (std::uint32_t member = 1 + random() % 5; member-- > 0;)
      for (std::size_t left = 1 + random() % 300; left > 0; --left)
        all += demand[member].emplace_back(random() % bricks, std::exp2(random() % 12)).work;
    Outcome outcome = cut(demand, nodes);
    for (const auto [node, size] : nodes)
      EXPECT_NEAR(outcome.work[node] / all * shares, size, 0.1 + 0.12 * size) << round;
  }
}

TEST(Blocks, EvenWorkLeavesFewBricksWithSeveralOwners) {
  std::size_t held = 0;
  for (const auto& [node, its] : cut({{0, everywhere(1)}}, equal_nodes(37)).bricks) held += its.size();
  EXPECT_LE(held, bricks + 36);
}

TEST(Blocks, AllNodesShareAPointReleaseAndEveryOtherBrickStillHasAnOwner) {
  const auto trees = cut_all(grid, {{0, {{77, 1}}}}, equal_nodes(10));
  std::vector<Share> owners;
  for (field::BrickIndex brick = 0; brick < bricks; ++brick) {
    find_owners(grid, trees.at(0), brick, owners);
    ASSERT_EQ(owners.size(), brick == 77 ? 10U : 1U);
    for (const Share& owner : owners) EXPECT_NEAR(owner.size * static_cast<double>(owners.size()), 1, 1e-5);
  }
}

TEST(Blocks, MembersGetNodesByTheirWorkAndANodeHasFewMembers) {
  const Demand demand{{0, everywhere(6)}, {1, everywhere(0.001)}, {2, everywhere(2)}};
  const auto trees = cut_all(grid, demand, equal_nodes(8));
  EXPECT_EQ(trees.at(0).nodes, (std::vector<NodeId>{0, 1, 2, 3, 4, 5}));
  EXPECT_EQ(trees.at(1).nodes.size(), 1U);
  EXPECT_EQ(trees.at(2).nodes, (std::vector<NodeId>{6, 7}));
}

TEST(Blocks, NodesKeepTheirMembersAndOnlyTheExcessMoves) {
  std::vector<Share> nodes = equal_nodes(4);
  nodes[0].size = 0.5;
  nodes[3].size = 1.5;
  std::map<std::uint32_t, MemberDemand> members;
  for (NodeId node = 0; node < 4; ++node) members[node] = {7, {{node, 7}}};
  const auto shares = share_nodes(members, nodes);
  for (NodeId node = 0; node < 4; ++node) {
    EXPECT_EQ(shares.at(node).size(), node == 0 ? 2U : 1U);
    EXPECT_EQ(shares.at(node).front().node, node);
  }
  EXPECT_EQ(shares.at(0).back().node, 3);
  EXPECT_NEAR(shares.at(0).back().size, 0.5, 1e-9);
}

TEST(Blocks, PlanesLieAcrossTheAxisThatParticlesAreSlowestToCross) {
  job::BrickGrid layered = grid;
  layered.crossing = {1, 1, 10};
  EXPECT_EQ(cut_all(layered, {{0, everywhere(1)}}, equal_nodes(2)).at(0).planes.at(0).axis, 2);
  EXPECT_EQ(cut_all(grid, {{0, everywhere(1)}}, equal_nodes(2)).at(0).planes.at(0).axis, 0);
}

}  // namespace
}  // namespace tidewright::placement
