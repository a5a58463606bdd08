#include "placement/tile_cut.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "placement/owners.hpp"

namespace tidewright::placement {
namespace {

// Each node owns one row of eight bricks. Getting a brick from another node costs 1.
struct FourOwners : testing::Test {
  FourOwners() { view.members.resize(4, {.standing = membership::Standing::present}); }

  void hold(NodeId node, field::BrickIndex brick, float left_s, std::uint32_t member = 0) {
    job::MemberWork& work = reports[node].members[member];
    work.bricks.push_back({brick, left_s});
    work.particles = work.loading_s = work.step_ns = 1;
    work.windows_left = 100;
  }
  void hold_all_at_owners(float left_s) {
    for (field::BrickIndex brick = 0; brick < 32; ++brick) hold(brick / 8, brick, left_s);
  }
  TileCutter::Proposal propose(std::uint32_t members = 1, const job::Cut& before = {}) {
    const Pool pool = Pool::of_all(members, view);
    TileCutter cutter(plan, pool, view, shares);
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

// Sixteen rows, which go round the four nodes unless they are dealt.
struct SixteenTiles : FourOwners {
  SixteenTiles() { plan.grid.counts[1] = 16; }

  std::vector<NodeId> owners_by(const job::Cut& cut) const {
    std::vector<NodeId> owners(16);
    for (int row = 0; row < 16; ++row)
      owners[row] =
          owner_of(plan.grid, 0, {0, 16 * row, 0}, cut.trees.at(0).owners, [](NodeId) { return true; });
    return owners;
  }
  // Leaves the reports that would follow it.
  job::Cut first_cut(field::BrickIndex rows) {
    for (field::BrickIndex brick = 0; brick < 8 * rows; ++brick) hold(0, brick, 1);
    job::Cut cut = propose().cut;
    for (auto& [node, workload] : reports) workload.members.clear();
    for (field::BrickIndex brick = 0; brick < 8 * rows; ++brick) hold(owners_by(cut)[brick / 8], brick, 1);
    return cut;
  }

  const std::vector<NodeId> fixed{0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3};
};

TEST_F(SixteenTiles, ThoseThatAreEvenlyFilledAreDealtInRunsAndEmptyOnesKeepTheirOwners) {
  const job::Cut cut = first_cut(12);
  EXPECT_EQ(owners_by(cut), (std::vector<NodeId>{0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 0, 1, 2, 3}));
  EXPECT_EQ(cut.trees.at(0).owners.dealt.size(), 4);
  EXPECT_TRUE(cut.trees.at(0).shed.empty());
  EXPECT_EQ(owners_by(propose(1, cut).cut), owners_by(cut));
}

TEST_F(SixteenTiles, TheOddTilesOfMembersGoToDifferentNodes) {
  std::array<int, 4> counts{};
  for (std::uint32_t member = 0; member < 8; ++member) {
    std::vector<OwnedBrick> bricks;
    for (job::TileKey tile = 0; tile < 9; ++tile)
      bricks.push_back({.member = member, .stepping = 1, .tile = tile});
    deal_in_runs(bricks, shares, parts_in_span({Seats::in_order(4), {0, 4}}));
    for (const OwnedBrick& brick : bricks) ++counts.at(brick.owner);
  }
  for (const int count : counts) EXPECT_NEAR(count, 18, 1);
}

TEST_F(SixteenTiles, APlumeKeepsTheFixedOwners) {
  hold(0, 3, 100);
  EXPECT_EQ(owners_by(first_cut(16)), fixed);
}

TEST_F(SixteenTiles, NoneIsDealtWhileAnyNodeSharesItsWind) {
  const job::Cut cut = first_cut(16);
  reports[2].shares_wind = true;
  EXPECT_EQ(owners_by(propose().cut), fixed);
  EXPECT_EQ(owners_by(propose(1, cut).cut), fixed);
}

TEST_F(SixteenTiles, ASlowOwnerGivesUpWholeTilesAndNoOthersMove) {
  const job::Cut cut = first_cut(16);
  shares[1].size = 0.25;
  const job::Cut next = propose(1, cut).cut;
  const std::vector<NodeId> before = owners_by(cut), after = owners_by(next);
  EXPECT_EQ(std::ranges::count(after, 1), 2);
  EXPECT_EQ(owners_by(propose(1, next).cut), after) << "no more may move until some windows have passed";
  for (auto& [node, workload] : reports) workload.members[0].windows_left = 50;
  EXPECT_EQ(std::ranges::count(owners_by(propose(1, next).cut), 1), 1);
  for (int row = 0; row < 16; ++row) EXPECT_TRUE(before[row] == 1 || before[row] == after[row]);
}

TEST_F(SixteenTiles, NoneIsDealtWhileManyNodesHaveYetToReport) {
  shares.erase(shares.begin() + 1);
  EXPECT_EQ(owners_by(first_cut(16)), fixed);
}

TEST_F(SixteenTiles, OneOfManyNodesThatIsPassedOverReadsNone) {
  view.members.resize(16, view.members[0]);
  shares.clear();
  for (NodeId node = 1; node < 16; ++node) shares.push_back({node, 1});
  for (field::BrickIndex brick = 0; brick < 8 * 16; ++brick) hold(brick / 8, brick, 1);
  EXPECT_NE(owner_of(plan.grid, 0, {}, propose().cut.trees.at(0).owners, [](NodeId) { return true; }), 0);
}

}  // namespace
}  // namespace tidewright::placement
