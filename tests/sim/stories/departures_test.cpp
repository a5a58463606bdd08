// Zones that are lost, and nodes that are drained and forgotten.
#include "client/results.hpp"
#include "sim/stories/operator.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;
using membership::Service;

TEST(Zones, AnyZoneMayGoTheMomentAJobIsDone) {
  for (std::size_t zone = 0; zone < 3; ++zone) {
    operate(in_zones(12, 3), [zone](Operator& it) {
      ASSERT_TRUE(it.await_done());
      it.destroy({zone, zone + 3, zone + 6, zone + 9});
      EXPECT_GE(it.copies(), 1);
    });
  }
}

TEST(Zones, WithoutThemTheSameLossTakesResultsAndHealthSaysSo) {
  operate(in_zones(12, 0), [](Operator& it) {
    ASSERT_TRUE(it.await_done() && it.await_health());
    it.destroy({2, 5, 8, 11});
    std::set<store::ChunkKey> left;
    for (std::size_t node = 0; node < 12; ++node) left.merge(it.stage.durability.chunks_on(node));
    ASSERT_LT(left.size(), 12 * 16);
    sleep(it.client, 3s);
    const auto health = control::Health::of(it.client.cluster_status().value());
    EXPECT_FALSE(health.is_healthy);
    EXPECT_EQ(health.shortage.value().missing, std::size_t{12} * 16 - left.size());
    EXPECT_TRUE(it.await_health());
    EXPECT_GE(it.copies(), 2);
  });
}

TEST(Zones, OneMayGoDuringAJobAndAnotherWhenItIsDone) {
  operate(in_zones(12, 3), [](Operator& it) {
    it.destroy({0, 3, 6, 9});
    ASSERT_TRUE(it.await_done());
    it.destroy({1, 4, 7, 10});
    EXPECT_GE(it.copies(), 1);
    sleep(it.client, 30s);
    EXPECT_GE(it.copies(), 2);
    EXPECT_FALSE(control::Health::of(it.client.cluster_status().value()).is_healthy);
    EXPECT_TRUE(it.set({0, 1, 3, 4, 6, 7, 9, 10}, Service::forgotten) && it.await_health());
  });
}

TEST(Zones, ThreeCopiesOutliveTwoOfThem) {
  operate(in_zones(12, 3, 3), [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    it.destroy({0, 1, 3, 4, 6, 7, 9, 10});
    EXPECT_GE(it.copies(), 1);
    EXPECT_TRUE(it.await([&] { return sleep(it.client, 1s), it.copies() == 3; }));
  });
}

TEST(Zones, AJobThatAsksForThreeCopiesWaitsForAThirdNode) {
  operate(in_zones(3, 0, 3), [](Operator& it) {
    it.destroy({2});
    EXPECT_FALSE(it.await_done(30s));
    EXPECT_EQ(it.client.status(it.id)->state, JobState::paused);
    it.stage.cluster.start(2);
    ASSERT_TRUE(it.await_done());
    EXPECT_EQ(it.copies(), 3);
    it.destroy({1});
    sleep(it.client, 5s);
    EXPECT_EQ(it.client.status(it.id)->state, JobState::repairing);
    EXPECT_EQ(client::Results::open(it.client, it.id)->verify()->chunks_without_third, 12 * 16);
    it.stage.cluster.start(1);
  });
}

TEST(Zones, SpareCopiesAreMadeWhileAnotherJobRuns) {
  Scenario scenario = in_zones(6, 3);
  scenario.errands.push_back({.job = sample_job(R"(
      name = "long"
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 80, step = 0.03125, record_every = 0.5}
      particles.count = 96
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 8, leg_steps = 64})"),
                              .submitted_at = 3s});
  operate(std::move(scenario), [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    EXPECT_TRUE(it.await([&] { return sleep(it.client, 1s), it.copies() == 3; }));
    EXPECT_TRUE(it.stage.onlooker.any_job_open()) << "at " << it.stage.world.now() / 1s << " s";
  });
}

TEST(Drain, TwelveNodesShrinkToThreeWithTheCoordinatorAmongThoseThatGo) {
  for (const std::uint32_t copies : {2, 3}) {
    for (const std::size_t zones : {0, 3, 4}) {
      operate(in_zones(12, zones, copies), [copies](Operator& it) {
        const Indices leaving{0, 1, 3, 4, 5, 7, 8, 9, 11};  // of four zones, only one stays
        ASSERT_TRUE(it.await_done());
        ASSERT_EQ(std::ranges::count(leaving, it.coordinator()), 1);
        ASSERT_TRUE(it.set(leaving, Service::draining));
        EXPECT_EQ(it.client.status(it.id)->state, JobState::done);
        ASSERT_TRUE(it.await_drained(leaving));
        it.destroy(leaving);
        EXPECT_GE(it.copies(), copies);
        EXPECT_TRUE(it.await([&] { return it.set(leaving, Service::forgotten).has_value(); }));
      });
    }
  }
}

TEST(Drain, OutlastsARunningJobARestartANewCoordinatorAndALostTarget) {
  operate(in_zones(8, 0), [](Operator& it) {
    const Indices leaving{1, 3, 5, 7};
    ASSERT_TRUE(it.set(leaving, Service::draining));
    for (const std::size_t node : {std::size_t{3}, it.coordinator()}) {
      it.stage.cluster.machine(node).lose_power();
      it.stage.cluster.start(node);
    }
    ASSERT_TRUE(it.await_done() && it.await_drained(leaving));
    it.destroy({4});  // and nobody knows yet
    ASSERT_TRUE(it.await_drained(leaving));
    it.destroy(leaving);
    EXPECT_GE(it.copies(), 2);
  });
}

TEST(Drain, WaitsForRoomAndCanBeUndone) {
  operate(in_zones(4, 0), [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    EXPECT_FALSE(it.set({1, 2, 3}, Service::draining));
    const std::uint64_t capacity = std::exchange(it.stage.cluster.machine(0).drive.capacity_bytes, 0);
    ASSERT_TRUE(it.set({1, 3}, Service::draining));
    EXPECT_FALSE(it.set({2}, Service::draining));
    EXPECT_FALSE(it.await_drained({1, 3}, 20s));
    it.stage.cluster.machine(0).drive.capacity_bytes = capacity;
    EXPECT_TRUE(it.await_drained({1, 3}));

    ASSERT_TRUE(it.set({1, 3}, Service::serving));
    EXPECT_FALSE(it.client.departure(it.addresses({1})));
    EXPECT_TRUE(it.client.cluster_status()->view.present(1));
  });
}

TEST(Forget, TakesOnlyAnAbsentNodeWhichMayStillComeBack) {
  operate(in_zones(4, 0), [](Operator& it) {
    const auto service = [&] { return it.client.cluster_status()->view.members[3].service; };
    EXPECT_FALSE(it.set({3}, Service::forgotten));
    it.stage.cluster.machine(3).kill();
    ASSERT_TRUE(it.set({3}, Service::forgotten));
    for (const std::size_t node : {0, 1, 2}) it.stage.cluster.machine(node).kill();
    for (const std::size_t node : {0, 1, 2}) it.stage.cluster.start(node);
    ASSERT_TRUE(it.await_health());
    EXPECT_EQ(service(), Service::forgotten);

    it.stage.cluster.start(3);
    EXPECT_TRUE(it.await([&] { return service() == Service::serving; }));
    sleep(it.client, 1s);
    it.stage.cluster.machine(3).kill();
    sleep(it.client, 3s);
    EXPECT_EQ(service(), Service::serving);
  });
}

}  // namespace
}  // namespace tidewright::sim
