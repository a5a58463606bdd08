#include "control/coordinator/division.hpp"

#include <gtest/gtest.h>

namespace tidewright::control {
namespace {

using membership::Standing;

// Member m is on the nodes whose ids leave m when divided by 4.
struct FourPools : testing::Test {
  FourPools() {
    job.field.members = 4;
    job.plan = {
        .bricks = {{16, 16, 6}}, .grid = {.counts = {1, nodes, 1}, .tile = {16, 16, 6}}, .pool_nodes = 3};
    view.members.resize(nodes, {.standing = Standing::present});
  }

  // Every living node but `silent` reports, and a pulse leaves.
  job::PoolNews beat(NodeId silent = no_node) {
    for (NodeId node = 0; node < nodes; ++node) {
      if (node == silent || !view.alive(node)) continue;
      job::Workload workload{.cut = version, .settled = true, .moving_s = 100};
      workload.members[node % 4] = {
          .bricks = {{node / 4U, left_s[node % 4]}}, .loading_s = 1, .step_ns = 1, .particles = 1e6};
      if (node == guest) workload.members[0] = workload.members[node % 4];
      division.report(node, workload, view);
      facts[node].as_of = now;
    }
    now += 100ms;
    job::PoolNews news = division.review({view, facts, ring, now, {}}, false);
    version = news.version;
    return news;
  }
  job::PoolNews beats(int count) {
    while (--count > 0) beat();
    return beat();
  }
  void lose(NodeId node) {
    view.members[node].standing = Standing::absent;
    ++view.version;
  }

  static constexpr NodeId nodes = 12;
  job::Job job;
  membership::View view;
  std::vector<NodeFacts> facts{nodes};
  store::Ring ring;
  spdlog::logger log{"test"};
  Division division{1, job, log};
  Duration now{};
  std::uint32_t version = 0;
  std::array<float, 4> left_s{10, 10, 10, 10};
  NodeId guest = no_node;  // it has particles of member 0 too
};

TEST_F(FourPools, EachIsCutOnceAmongItsOwnNodes) {
  const job::PoolNews first = beat();
  ASSERT_EQ(first.cuts.size(), 4);
  for (const job::Cut& cut : first.cuts) {
    ASSERT_EQ(cut.trees.size(), 1);
    for (const NodeId node : cut.trees.at(cut.pool).owners.seats.holders) EXPECT_EQ(node % 4, cut.pool);
  }
  const job::PoolNews later = beats(50);
  EXPECT_EQ(later.version, 4);
  EXPECT_TRUE(later.cuts.empty());
}

TEST_F(FourPools, ASilentNodeHoldsUpOnlyItsOwnPoolsSurvey) {
  const job::PoolNews before = beats(3);
  beat(6);
  const job::PoolNews after = beat(6);
  for (std::uint32_t pool = 0; pool < 4; ++pool)
    EXPECT_EQ(after.pools[pool].survey - before.pools[pool].survey, pool == 2 ? 0 : 2);
}

TEST_F(FourPools, ALostNodeCutsOnlyItsOwnPool) {
  beats(3);
  lose(6);
  const job::PoolNews news = beat();
  ASSERT_EQ(news.cuts.size(), 1);
  EXPECT_EQ(news.cuts[0].pool, 2);
  EXPECT_EQ(beats(50).version, news.version);
}

TEST_F(FourPools, APoolThatIsFarBehindTakesInThoseWithLeastAndLeavesTheRest) {
  left_s = {20, 10, 0.1F, 10};
  EXPECT_EQ(beats(20).joined, (std::vector<std::uint32_t>{0, 1, 0, 3}));
  EXPECT_EQ(division.pools(view)[0].nodes, (std::vector<NodeId>{0, 2, 4, 6, 8, 10}));
}

TEST_F(FourPools, ThoseThatAreAboutToEndAreNotJoined) {
  left_s = {0.3F, 0.01F, 0.01F, 0.01F};
  EXPECT_EQ(beats(20).joined, (std::vector<std::uint32_t>{0, 1, 2, 3}));
}

TEST_F(FourPools, OneWithNoNodeLeftGetsOthersForTheParticlesThatTheyHave) {
  beats(3);
  for (const NodeId node : {0, 4, 8}) lose(node);
  guest = 1;
  EXPECT_GT(std::ranges::count(beat().joined, 0), 1);
  const job::PoolNews news = beat();
  ASSERT_EQ(news.cuts.size(), 1);
  EXPECT_TRUE(news.cuts[0].trees.contains(0));
}

TEST_F(FourPools, ANewCoordinatorsCutsAreNewerThanAnyThatNodesHave) {
  version = 41;
  const job::PoolNews news = beat();
  ASSERT_EQ(news.cuts.size(), 4);
  for (const job::Cut& cut : news.cuts) EXPECT_GT(cut.version, 41);
}

}  // namespace
}  // namespace tidewright::control
