// Whatever finishes with a node dead also finishes while that node keeps restarting.
#include "client/results.hpp"
#include "sim/stories/operator.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;

void keep_restarting(const Stage& stage, std::size_t node, Duration down, Duration up) {
  stage.cluster.machine(node).kill();
  stage.world.after(down, [=] { stage.cluster.start(node); });
  stage.world.after(down + up, [=] { keep_restarting(stage, node, down, up); });
}

void restart_all_without_chunks(Operator& it) {
  for (std::size_t node = 0; node < it.stage.cluster.size(); ++node) {
    it.stage.cluster.machine(node).kill();
    it.stage.durability.damage(node, [](Drive& drive) {
      Drive::Files files = drive.files();
      std::erase_if(files, [](const auto& file) { return file.first.ends_with(".chunks"); });
      drive.replace_with(files);
    });
  }
  for (std::size_t node = 0; node < it.stage.cluster.size(); ++node) it.stage.cluster.start(node);
}

// Whether the other nodes alone have two copies of each.
bool are_kept_without(const Stage& stage, std::size_t away, const std::set<store::ChunkKey>& keys) {
  std::multiset<store::ChunkKey> held;
  for (std::size_t node = 0; node < stage.cluster.size(); ++node)
    if (node != away) held.merge(stage.durability.chunks_on(node));
  return std::ranges::all_of(keys, [&](const store::ChunkKey& key) { return held.count(key) >= 2; });
}

TEST(Restless, AnOnlyCopyOnARestartingNodeIsMadeAgain) {
  for (const Duration up : {50ms, 400ms, 2000ms}) {
    SCOPED_TRACE(up / 1ms);
    operate(
        in_zones(4, 0),
        [&](Operator& it) {
          ASSERT_TRUE(it.await_done());
          const std::set<store::ChunkKey> keys = it.stage.durability.chunks_on(3);
          it.destroy({1});
          ASSERT_EQ(it.copies(), 1U);
          keep_restarting(it.stage, 3, 1s, up);
          sleep(it.client, 30s);
          EXPECT_TRUE(are_kept_without(it.stage, 3, keys));
        },
        45s);
  }
}

// In each life it answers, but does not get as far as checking its disk.
TEST(Restless, VerifyDoesNotWaitForANodeThatKeepsRestarting) {
  operate(in_zones(4, 0), [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    ASSERT_TRUE(it.await([&] { return it.copies() >= 3; }));
    it.stage.world.conditions.disk.latency = 20ms;
    const auto slow_down = [stage = it.stage] {
      if (Process* process = stage.cluster.machine(3).running()) process->disk.slow_down(25);
    };
    for (Duration at = 0s; at < 400s; at += 100ms) it.stage.world.after(at, slow_down);
    it.stage.world.after(100ms, [stage = it.stage] { keep_restarting(stage, 3, 250ms, 1s); });
    const Duration began = it.stage.world.now();
    EXPECT_TRUE(client::Results::open(it.client, it.id).value().verify().value().sound());
    EXPECT_LT((it.stage.world.now() - began) / 1s, 30);
  });
}

TEST(Restless, VerifyNamesARestartingNodeIfItsCopiesAreNeeded) {
  const auto script = [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    ASSERT_TRUE(it.await([&] { return it.copies() >= 3; }));
    it.stage.world.conditions.disk.latency = 20ms;
    const auto slow_down = [stage = it.stage] {
      if (Process* process = stage.cluster.machine(2).running()) process->disk.slow_down(25);
    };
    for (Duration at = 0s; at < 400s; at += 100ms) it.stage.world.after(at, slow_down);
    it.stage.world.after(100ms, [stage = it.stage] { keep_restarting(stage, 2, 250ms, 1s); });
    it.stage.cluster.machine(1).kill();
    const Duration began = it.stage.world.now();
    const client::Verification found = client::Results::open(it.client, it.id).value().verify().value();
    EXPECT_LT((it.stage.world.now() - began) / 1s, 140);
    EXPECT_FALSE(found.sound());
    EXPECT_EQ(std::ranges::count(found.silent, it.addresses({2})[0]), 1);
    it.stage.cluster.start(1);
  };
  operate(in_zones(3, 0), script, 170s);
}

TEST(Restless, ARestartingNodeHoldsUpNeitherADrainNorAnAnswer) {
  operate(in_zones(5, 0), [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    keep_restarting(it.stage, 4, 500ms, 600ms);
    sleep(it.client, 8s);
    EXPECT_EQ(it.client.status(it.id + 1).error().kind, Error::Kind::bad_input);
    ASSERT_TRUE(it.set({2}, membership::Service::draining));
    EXPECT_TRUE(it.await_drained({2}, 20s));
  });
}

TEST(Restless, ARepairEndsThoughOneNodeOfThreeComesAndGoes) {
  for (const Duration up : {3500ms, 9000ms}) {
    SCOPED_TRACE(up / 1ms);
    Scenario scenario = in_zones(3, 0);
    scenario.costs.step_ns *= 8;  // two nodes take 36 s
    scenario.costs.overrun_max = 20s;
    scenario.nodes[2].settings.threads = 4;  // so it always seems the least loaded
    operate(
        std::move(scenario),
        [&](Operator& it) {
          ASSERT_TRUE(it.await_done());
          restart_all_without_chunks(it);
          sleep(it.client, 2s);
          keep_restarting(it.stage, 2, 1s, up);
          EXPECT_TRUE(it.await([&] { return sleep(it.client, 1s), it.copies() >= 2; }, 90s));
        },
        130s);
  }
}

TEST(Restless, CoordinatorsThatEachLeadBrieflyStillRepair) {
  operate(in_zones(5, 0), [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    it.destroy({4});
    ASSERT_EQ(it.copies(), 1U);
    for (int reign = 0; reign < 6; ++reign) {
      sleep(it.client, 1500ms);
      EventLoop& loop = it.stage.cluster.machine(it.coordinator()).running()->loop;
      const std::size_t last = it.coordinator();
      loop.pause();
      ASSERT_TRUE(it.await([&] { return it.coordinator() != last; }));
      loop.resume();
    }
    EXPECT_GE(it.copies(), 2U);
  });
}

TEST(Restless, ACoordinatorThatKeepsRestartingLosesTheLead) {
  EXPECT_SOUND(tell(in_zones(4, 0), [](const Stage& stage) {
    stage.world.after(700ms, [=] { keep_restarting(stage, 0, 20ms, 600ms); });
    stage.world.after(6s, [=] { EXPECT_NE(stage.onlooker.lead(), stage.cluster.settings(0).address); });
  }));
}

TEST(Restless, ANodeThatNeverLivesToReportIsAbsent) {
  operate(
      in_zones(4, 0),
      [](Operator& it) {
        for (std::size_t other = 0; other < 3; ++other)
          cut_link(it.stage, 3, other);  // it still joins, through etcd
        keep_restarting(it.stage, 3, 200ms, 300ms);
        EXPECT_TRUE(it.await_done(20s));
      },
      30s);
}

TEST(Restless, ARepairIsGivenUpAMinuteAfterItsHindranceAndNotAfterItsStart) {
  operate(
      in_zones(2, 0),
      [](Operator& it) {
        ASSERT_TRUE(it.await_done());
        it.stage.cluster.idlers = {0, 1};
        restart_all_without_chunks(it);
        sleep(it.client, 70s);
        const std::size_t other = 1 - it.coordinator();
        it.stage.cluster.machine(other).kill();
        const auto is_given_up = [&] {
          return it.client.status(it.id).value().shortage.value().is_beyond_repair;
        };
        sleep(it.client, 55s);
        EXPECT_FALSE(is_given_up());
        sleep(it.client, 10s);
        EXPECT_TRUE(is_given_up());
        it.stage.cluster.idlers.clear();
        it.stage.cluster.start(other);
      },
      150s);
}

}  // namespace
}  // namespace tidewright::sim
