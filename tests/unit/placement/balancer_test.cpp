#include "placement/balancer.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace tidewright::placement {
namespace {

using membership::Standing;

struct FourNodes : testing::Test {
  FourNodes() {
    view.members.resize(4, {.standing = Standing::present});
    balancer.set_pool(Pool::of_all(2, view));
  }

  const char* review(bool only_present = false) {
    return balancer.review(view, balancer.cut().version + 1, only_present);
  }

  // The node steps a million particles of the member in a brick of its own.
  void report(NodeId node, float left_s, std::uint32_t member = 0, float step_s = 1e-7F) {
    job::Workload workload{
        .cut = balancer.cut().version, .settled = true, .moving_s = moving_s, .stepping_s = 10};
    if (left_s > 0)
      workload.members[member] = {.bricks = {{node, left_s, 0.1F}}, .particles = 1e6, .steps = 0.1F / step_s};
    balancer.report(node, workload);
  }
  // Returns the number of cuts.
  int run(int reviews, const std::function<void(NodeId)>& each_report) {
    int cuts = 0;
    while (reviews-- > 0) {
      for (NodeId node = 0; node < 4; ++node) each_report(node);
      cuts += review() != nullptr ? 1 : 0;
    }
    return cuts;
  }
  int run_evenly(int reviews) {
    return run(reviews, [&](NodeId node) { report(node, 10); });
  }

  membership::View view;
  Balancer balancer{{.grid = {.counts = {4, 1, 1}}}};
  float moving_s = 0.01F;
};

TEST_F(FourNodes, TheFirstCutWaitsAMomentForEveryNodeButNotForGood) {
  for (NodeId node = 0; node < 3; ++node) report(node, 10);
  EXPECT_FALSE(balancer.owes_first_cut(view));
  EXPECT_EQ(review(), nullptr);
  EXPECT_EQ(run(5, [](NodeId) {}), 1);
}

TEST_F(FourNodes, EvenWorkIsCutOnce) { EXPECT_EQ(run_evenly(100), 1); }

TEST_F(FourNodes, ACutOfTheSameVersionThatLacksAMemberIsReplaced) {
  run_evenly(10);
  job::Workload workload{.cut = balancer.cut().version, .settled = true, .moving_s = moving_s};
  workload.members[0] = {.bricks = {{3, 10, 0.1F}}, .particles = 1e6, .unplaced = true};
  balancer.report(3, workload);
  EXPECT_STREQ(review(), "a member has begun");
  EXPECT_EQ(run_evenly(10), 0);
}

TEST_F(FourNodes, ALagIsMendedOnlyIfItCostsMoreThanMovingTheParticles) {
  run_evenly(1);
  const auto lagging = [&](NodeId node) { report(node, node == 0 ? 14 : 10); };
  moving_s = 5;
  EXPECT_EQ(run(20, lagging), 0);
  moving_s = 0.01F;
  EXPECT_EQ(run(1, lagging), 1);
}

TEST_F(FourNodes, ALostNodeLeavesTheCutAtOnceIfThatIsCheap) {
  run_evenly(1);
  view.members[2].standing = Standing::absent;
  moving_s = 1;
  EXPECT_EQ(run_evenly(20), 0);
  moving_s = 0.01F;
  EXPECT_EQ(run_evenly(1), 1);
  EXPECT_EQ(balancer.cut().trees.at(0).nodes, (std::vector<NodeId>{0, 1, 3}));
}

TEST_F(FourNodes, ANodeOfAThirdOfTheSpeedGetsAThirdOfTheWork) {
  run(40, [&](NodeId node) { node == 0 ? report(node, 30, 0, 3e-7F) : report(node, 10); });
  std::vector<Share> owners;
  find_owners({.counts = {4, 1, 1}}, balancer.cut().trees.at(0), 0, owners);
  EXPECT_NEAR(owners.at(0).size, 0.4, 0.02);  // a tenth of four bricks
}

TEST_F(FourNodes, ANodeThatCanNoLongerBeTimedCountsAsUsual) {
  run(2, [&](NodeId node) { report(node, 10, 0, node == 0 ? 1e-5F : 1e-7F); });
  run(40, [&](NodeId node) { report(node, 10, 0, node == 0 ? INFINITY : 1e-7F); });
  view.members[3].standing = Standing::absent;
  ASSERT_NE(review(true), nullptr);
  std::vector<Share> owners;
  find_owners({.counts = {4, 1, 1}}, balancer.cut().trees.at(0), 0, owners);
  EXPECT_EQ(owners.at(0).node, 0);
  EXPECT_NEAR(owners.at(0).size, 1, 0.02);
}

TEST_F(FourNodes, TheLastMemberGetsEveryNode) {
  run(1, [&](NodeId node) { report(node, 10, node); });
  EXPECT_EQ(balancer.cut().trees.at(3).nodes.size(), 1U);
  run(5, [&](NodeId node) { report(node, node == 3 ? 10 : 0, node); });
  EXPECT_EQ(balancer.cut().trees.at(3).nodes.size(), 4U);
}

TEST(ManyOwners, StarvationThatComesAndGoesIsNoReasonToCut) {
  constexpr NodeId nodes = 24;
  membership::View view;
  view.members.resize(nodes, {.standing = Standing::present});
  Balancer balancer({.bricks = {{16, 16, 6}}, .grid = {.counts = {1, nodes, 1}, .tile = {16, 16, 6}}});
  balancer.set_pool(Pool::of_all(1, view));
  for (int review = 0; review < 200; ++review) {
    for (NodeId node = 0; node < nodes; ++node) {
      // Moving the particles would cost more than any cut could gain.
      job::Workload workload{.cut = balancer.cut().version, .settled = true, .moving_s = 100};
      workload.availability = node == review / 10 ? 0.1F : 0.7F;
      workload.members[0] = {.bricks = {{node, 10}}, .loading_s = 1, .step_ns = 1, .particles = 1e6};
      balancer.report(node, workload);
    }
    balancer.review(view, balancer.cut().version + 1);
  }
  EXPECT_EQ(balancer.cut().version, 1);
}

}  // namespace
}  // namespace tidewright::placement
