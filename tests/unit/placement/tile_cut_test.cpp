#include "placement/tile_cut.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace tidewright::placement {
namespace {

// Each node owns one row of eight bricks. Getting a brick from another node costs 1.
struct FourOwners : testing::Test {
  FourOwners() { view.members.resize(4, {.standing = membership::Standing::present}); }

  void hold(NodeId node, field::BrickIndex brick, float left_s, std::uint32_t member = 0) {
    job::MemberWork& work = reports[node].members[member];
    work.bricks.push_back({brick, left_s});
    work.particles = work.loading_s = work.step_ns = 1;
  }
  void hold_all_at_owners(float left_s) {
    for (field::BrickIndex brick = 0; brick < 32; ++brick) hold(brick / 8, brick, left_s);
  }
  TileCutter::Proposal propose(std::uint32_t members = 1, const job::Cut& before = {}) {
    TileCutter cutter(plan, members, view, shares);
    for (const auto& [node, workload] : reports) cutter.add(node, workload);
    return cutter.propose(before, true).value();
  }
  std::map<NodeId, double> parts_of(const job::Cut::Tree& tree, field::BrickIndex brick) const {
    std::vector<Share> owners;
    find_owners(plan.grid, tree, brick, owners);
    std::map<NodeId, double> parts;
    for (const auto [node, size] : owners) parts[node] += size;
    return parts;
  }

  job::Plan plan{.bricks = {{16, 16, 6}}, .grid = {.counts = {8, 4, 1}, .tile = {128, 16, 6}}};
  membership::View view;
  std::vector<Share> shares{{0, 1}, {1, 1}, {2, 1}, {3, 1}};
  std::map<NodeId, job::Workload> reports;
};

TEST_F(FourOwners, EvenWorkStaysWithItsOwners) {
  hold_all_at_owners(10);
  const auto next = propose();
  EXPECT_TRUE(next.cut.trees.at(0).shed.empty());
  EXPECT_NEAR(next.cost_s, next.cost_now_s, 0.01);
}

TEST_F(FourOwners, ACrowdIsSharedByAllAndTheSparseBricksBesideItStay) {
  hold_all_at_owners(1);
  hold(1, 10, 1000);
  const auto next = propose();
  const job::Cut::Tree& tree = next.cut.trees.at(0);
  EXPECT_EQ(tree.shed, std::vector<field::BrickIndex>{10});
  for (NodeId node = 0; node < 4; ++node) EXPECT_NEAR(parts_of(tree, 10)[node], 0.25, 0.02);
  EXPECT_NEAR(next.cost_s, 262, 5);
  EXPECT_GT(next.cost_now_s, 1000);
}

TEST_F(FourOwners, BricksWhoseWindCostsMoreThanTheirStepsAreNeverShed) {
  for (field::BrickIndex brick = 0; brick < 8; ++brick) hold(0, brick, 0.4F);
  EXPECT_TRUE(propose().cut.trees.at(0).shed.empty());
}

TEST_F(FourOwners, AnOwnerOfMuchWindGetsLessStepping) {
  for (field::BrickIndex brick = 0; brick < 8; ++brick) hold(0, brick, 0.4F);
  hold(1, 10, 40);
  auto parts = parts_of(propose().cut.trees.at(0), 10);
  EXPECT_LT(parts[0], 0.75 * parts[2]);
}

TEST_F(FourOwners, ANodeThatHasTimedOnlyStragglersDoesNotSkewTheCut) {
  hold_all_at_owners(10);
  job::MemberWork& work = reports[3].members[0];
  work.step_ns *= 20;
  for (job::MemberWork::Brick& brick : work.bricks) brick.left_s *= 20;
  EXPECT_TRUE(propose().cut.trees.at(0).shed.empty());
}

TEST_F(FourOwners, CrowdsThatAreNotShedGoBackToTheirOwners) {
  hold(1, 0, 10);
  hold(1, 9, 10);
  hold(1, 10, 1000);
  EXPECT_EQ(propose().cut.trees.at(0).recalled, (std::vector<field::BrickIndex>{0, 9, 10}));
}

TEST_F(FourOwners, ASlowNodeShedsWhatItCannotStep) {
  hold_all_at_owners(10);
  shares[2].size = 0.25;
  const auto next = propose();
  EXPECT_GE(next.cut.trees.at(0).shed.size(), 5);
  for (const field::BrickIndex brick : next.cut.trees.at(0).shed) EXPECT_EQ(brick / 8, 2);
  EXPECT_LT(next.cost_s, next.cost_now_s / 2);
}

TEST_F(FourOwners, ANodeThatMayNotStepIsPassedOver) {
  hold_all_at_owners(10);
  shares.erase(shares.begin() + 1);
  const auto next = propose();
  EXPECT_EQ(next.cut.passed_over, std::vector<NodeId>{1});
  EXPECT_EQ(std::ranges::count(next.cut.trees.at(0).nodes, 1), 0);
}

TEST_F(FourOwners, MembersKeepTheirSpansUntilTheirWorkDiffersMuch) {
  for (NodeId member = 0; member < 4; ++member) hold(member, 0, member == 1 ? 120 : 100, member);
  const job::Cut first = propose(4).cut;
  EXPECT_EQ(first.trees.at(0).owners.span, (job::NodeSpan{0, 1}));
  EXPECT_EQ(first.trees.at(1).owners.span, (job::NodeSpan{1, 2}));
  reports.erase(0);
  reports.erase(2);
  const job::Cut second = propose(4, first).cut;
  for (const std::uint32_t member : {1, 3})
    EXPECT_EQ(second.trees.at(member).owners.span, (job::NodeSpan{0, 4}));
  reports.erase(3);
  EXPECT_FALSE(propose(4, second).moves_members);
}

}  // namespace
}  // namespace tidewright::placement
