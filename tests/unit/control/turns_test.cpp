// Which jobs are traced, while some of them are paused for their own input.
#include "unit/control/cluster.hpp"

namespace tidewright::control {
namespace {

std::size_t jobs_started(const Cluster& cluster) { return cluster.nodes[0].tracer->activities().size(); }

TEST(Turns, JobsThatArePausedForTheirOwnInputHoldNoOtherUp) {
  for (const JobId paused : {8, 40}) {
    Cluster cluster(3);
    for (JobId id = 1; id <= paused; ++id) {
      cluster.nodes[1].tracer->troubles[id] = {Error::Kind::unavailable, "cannot read winds.nc"};
      cluster.submit(id, 1, 200);
    }
    cluster.submit(100, 2, 20);
    std::size_t most = 0;
    EXPECT_TRUE(cluster.await(
        [&] {
          most = std::max(most, jobs_started(cluster));
          return cluster.status(100).state == JobState::done;
        },
        12s));
    EXPECT_LE(most, 16U);
    for (JobId id = 1; id <= paused; ++id)
      EXPECT_TRUE(cluster.status(id).reason.ends_with("winds.nc")) << cluster.status(id).reason;

    cluster.nodes[1].tracer->troubles.clear();
    for (JobId id = 1; id <= paused; ++id) EXPECT_TRUE(cluster.await(id, JobState::done, 100s)) << id;
  }
}

TEST(Turns, ALaterJobGivesBackItsPlaceOnlyWhenEightEarlierOnesHaveResumed) {
  Cluster cluster(3);
  for (JobId id = 1; id <= 8; ++id) {
    cluster.nodes[1].tracer->troubles[id] = {Error::Kind::unavailable, "cannot read winds.nc"};
    cluster.submit(id, 1, 200);
  }
  cluster.submit(9, 1, 200);
  ASSERT_TRUE(cluster.await(9, JobState::running, 2s));
  for (JobId id = 1; id <= 7; ++id) cluster.nodes[1].tracer->troubles.erase(id);
  EXPECT_FALSE(cluster.await([&] { return cluster.status(9).state != JobState::running; }, 2s));
  cluster.nodes[1].tracer->troubles.clear();
  cluster.world.run_for(2s);
  cluster.submit(10, 1, 200);
  cluster.world.run_for(2s);
  for (JobId id = 1; id <= 8; ++id) EXPECT_EQ(cluster.status(id).state, JobState::running) << id;
  EXPECT_EQ(cluster.status(9).state, JobState::queued);
  EXPECT_GT(cluster.status(9).share_done, 0);
  cluster.ask(ask::Cancel{1});
  EXPECT_TRUE(cluster.await(9, JobState::running, 2s));
  EXPECT_EQ(cluster.status(10).state, JobState::queued);
}

TEST(Turns, TroubleThatComesAndGoesStartsNoMoreThanSixteenAndStarvesNone) {
  constexpr JobId jobs = 30;
  Cluster cluster(3);
  sim::Dice dice(1);
  for (JobId id = 1; id <= jobs; ++id) cluster.submit(id, 1, 40);
  for (int turn = 0; turn < 100; ++turn) {
    auto& troubles = cluster.nodes[1].tracer->troubles;
    const double share = dice.chance(0.5) ? 0.9 : 0.1;
    troubles.clear();
    for (JobId id = 1; id <= jobs; ++id)
      if (dice.chance(share)) troubles[id] = {Error::Kind::unavailable, "cannot read winds.nc"};
    ASSERT_FALSE(cluster.await([&] { return jobs_started(cluster) > 16; }, dice.between(50ms, 1s))) << turn;
  }
  cluster.nodes[1].tracer->troubles.clear();
  for (JobId id = 1; id <= jobs; ++id) EXPECT_TRUE(cluster.await(id, JobState::done, 100s)) << id;
}

}  // namespace
}  // namespace tidewright::control
