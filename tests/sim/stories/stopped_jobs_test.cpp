// A cancelled job is never traced again, so what a reader gets of it passes for all that it stored.
#include "client/results.hpp"
#include "sim/stories/operator.hpp"

namespace tidewright::sim {
namespace {

// How many records a read gives. `midway` is called after its first trajectories.
Result<std::size_t> count_records(const client::Results& results, std::function<void()> midway = {}) {
  std::size_t records = 0;
  TW_TRY(results.source()({0, results.job().trajectories()}, [&](std::span<const job::Track> tracks) {
    for (const job::Track& track : tracks) records += track.steps.size();
    if (midway) std::exchange(midway, {})();
    return Result<>();
  }));
  return records;
}

Result<std::size_t> count_records(Operator& it) {
  return client::Results::open(it.client, it.id).and_then([](const client::Results& results) {
    return count_records(results);
  });
}

// The script is given the number of records that the job has.
void with_a_cancelled_job(const std::function<void(Operator&, std::size_t)>& script, Duration lasts = 60s,
                          Scenario scenario = in_zones(3, 0)) {
  scenario.errands[0].aim = Scenario::Errand::Aim::cancel;
  scenario.errands[0].regret_after = 2s;
  scenario.errands[0].read_meanwhile = false;
  operate(
      std::move(scenario),
      [&](Operator& it) {
        ASSERT_TRUE(
            it.await([&] { return it.client.status(it.id).value().state == control::JobState::cancelled; }));
        sleep(it.client, 5s);
        const std::size_t stored = count_records(it).value();
        ASSERT_GT(stored, 96U);
        script(it, stored);
      },
      lasts);
}

// Nodes 1 and 2 have the only copies of some chunks. Each of their lives checks its disk for some seconds.
void restart_holders(const Stage& stage, Duration down, int slowness = 40) {
  stage.world.conditions.disk.latency = 20ms;
  for (const std::size_t node : {1, 2}) {
    stage.cluster.machine(node).kill();
    stage.world.after(down, [=] {
      stage.cluster.start(node);
      stage.cluster.machine(node).running()->disk.slow_down(slowness);
    });
  }
}

TEST(StoppedJobs, AReadAwaitsHoldersThatAreCheckingTheirDisks) {
  with_a_cancelled_job([](Operator& it, std::size_t stored) {
    restart_holders(it.stage, 10ms);
    sleep(it.client, 1s);
    EXPECT_EQ(count_records(it).value(), stored);
  });
}

TEST(StoppedJobs, AndDoesSoWithoutEtcd) {
  with_a_cancelled_job([](Operator& it, std::size_t stored) {
    restart_holders(it.stage, 10ms);
    sleep(it.client, 1s);
    it.stage.world.registry.down = true;
    it.stage.cluster.machine(0).kill();
    it.stage.cluster.start(0);
    const Result<std::size_t> records = count_records(it);
    it.stage.world.registry.down = false;
    EXPECT_EQ(records.value(), stored);
  });
}

TEST(StoppedJobs, AReadOutlastsARestartOfItsHolders) {
  with_a_cancelled_job([](Operator& it, std::size_t stored) {
    const client::Results results = client::Results::open(it.client, it.id).value();
    EXPECT_EQ(count_records(results, [&] { restart_holders(it.stage, 10ms); }).value(), stored);
  });
}

TEST(StoppedJobs, AReadAwaitsHoldersThatKeepRestarting) {
  with_a_cancelled_job([](Operator& it, std::size_t stored) {
    for (int life = 0; life < 5; ++life)
      it.stage.world.after(4s * life, [stage = it.stage] { restart_holders(stage, 3s); });
    sleep(it.client, 14s);
    EXPECT_EQ(count_records(it).value(), stored);
  });
}

TEST(StoppedJobs, AReadRefusesAfterAMinuteAndSaysSoIfHoldersAreGone) {
  const auto script = [](Operator& it, std::size_t stored) {
    restart_holders(it.stage, 10ms, 5000);
    sleep(it.client, 1s);
    const Result<std::size_t> refused = count_records(it);
    ASSERT_FALSE(refused) << *refused << " of " << stored;
    EXPECT_NE(refused.error().message.find("checking its disk"), std::string::npos);
    for (const std::size_t node : {1, 2}) it.stage.cluster.machine(node).kill();
    sleep(it.client, 1s);
    const client::Results results = client::Results::open(it.client, it.id).value();
    EXPECT_LT(count_records(results).value(), stored);
    EXPECT_TRUE(results.has_met_losses());
    for (const std::size_t node : {1, 2}) it.stage.cluster.start(node);
  };
  with_a_cancelled_job(script, 120s);
}

TEST(StoppedJobs, WithNoCoordinatorAReadSaysSoIfTwoNodesAreSilent) {
  const auto script = [](Operator& it, std::size_t stored) {
    const client::Results results = client::Results::open(it.client, it.id).value();
    it.stage.world.registry.down = true;
    it.stage.cluster.machine(0).kill();
    sleep(it.client, 2s);
    EXPECT_EQ(count_records(results).value(), stored);
    EXPECT_FALSE(results.has_met_losses());
    it.stage.cluster.machine(1).kill();
    EXPECT_LT(count_records(results).value(), stored);
    EXPECT_TRUE(results.has_met_losses());
    it.stage.world.registry.down = false;
    for (const std::size_t node : {0, 1}) it.stage.cluster.start(node);
  };
  with_a_cancelled_job(script, 120s);
}

// With slow disks the record has far fewer legs than are stored in the end, so none seems to be missing.
TEST(StoppedJobs, ANewCoordinatorAwaitsHoldersThatItHasNeverHeard) {
  constexpr std::size_t nodes = 5;
  Scenario scenario = in_zones(nodes, 0);
  scenario.conditions.disk.sync_latency = 1s;
  for (const Indices& after_coordinator :
       std::vector<Indices>{{1, 2}, {1, 3}, {1, 4}, {2, 3}, {2, 4}, {3, 4}}) {
    const auto script = [&](Operator& it, std::size_t) {
      sleep(it.client, 20s);
      const std::size_t stored = count_records(it).value(), coordinator = it.coordinator();
      const auto restart = [stage = it.stage](std::size_t node, Duration after) {
        stage.cluster.machine(node).kill();
        stage.world.after(after, [stage, node] { stage.cluster.start(node); });
      };
      for (const std::size_t place : after_coordinator) restart((coordinator + place) % nodes, 14s);
      sleep(it.client, 2s);
      restart(coordinator, 1s);
      sleep(it.client, 8s);
      EXPECT_EQ(count_records(it).value(), stored);
    };
    with_a_cancelled_job(script, 90s, scenario);
  }
}

struct Read {
  std::size_t records = 0;
  bool has_warned = false;
};

Read read_all(Operator& it) {
  const client::Results results = client::Results::open(it.client, it.id).value();
  return {count_records(results).value(), results.has_met_losses()};
}

void lose_the_coordinator_and_etcd(Operator& it) {
  it.stage.world.registry.down = true;
  it.stage.cluster.machine(0).kill();
  sleep(it.client, 2s);
}

// The one node that is left cannot trace their legs again, so the outcome does not depend on timing.
TEST(StoppedJobs, AReadSaysSoIfHoldersWereAwayAsTheJobWasCancelled) {
  Scenario scenario = in_zones(3, 0);
  scenario.errands[0].aim = Scenario::Errand::Aim::cancel;
  scenario.errands[0].regret_after = 10s;
  scenario.errands[0].read_meanwhile = false;
  operate(scenario, [](Operator& it) {
    ASSERT_TRUE(it.await([&] { return it.client.status(it.id).value().stored_until > 0; }));
    for (const std::size_t node : {1, 2}) it.stage.cluster.machine(node).kill();
    sleep(it.client, 30s);
    const control::JobStatus status = it.client.status(it.id).value();
    ASSERT_EQ(status.state, control::JobState::cancelled);
    EXPECT_GT(status.shortage.value().missing, 0U);
    const Read without = read_all(it);
    for (const std::size_t node : {1, 2}) it.stage.cluster.start(node);
    EXPECT_TRUE(it.await_health());
    const Read with = read_all(it);
    EXPECT_LT(without.records, with.records);
    EXPECT_TRUE(without.has_warned);
    EXPECT_FALSE(with.has_warned);
  });
}

TEST(StoppedJobs, WithNoCoordinatorAReadSaysSoIfHoldersAnswerFromEmptyDisks) {
  const auto script = [](Operator& it, std::size_t stored) {
    it.destroy({1, 2});
    for (const std::size_t node : {1, 2}) it.stage.cluster.start(node);
    sleep(it.client, 20s);
    lose_the_coordinator_and_etcd(it);
    const Read read = read_all(it);
    EXPECT_LT(read.records, stored);
    EXPECT_TRUE(read.has_warned);
    it.stage.world.registry.down = false;
    it.stage.cluster.start(0);
  };
  with_a_cancelled_job(script, 120s);
}

TEST(StoppedJobs, WithNoCoordinatorAWholeReadGivesNoWarningThoughTwoNodesAreSilent) {
  const auto script = [](Operator& it, std::size_t stored) {
    it.stage.cluster.machine(1).kill();
    sleep(it.client, 30s);
    lose_the_coordinator_and_etcd(it);
    const Read read = read_all(it);
    EXPECT_EQ(read.records, stored);
    EXPECT_FALSE(read.has_warned);
    it.stage.world.registry.down = false;
    for (const std::size_t node : {0, 1}) it.stage.cluster.start(node);
  };
  with_a_cancelled_job(script, 120s, in_zones(4, 0));
}

// With slow disks most legs are stored only after the job's record was written.
TEST(StoppedJobs, ANewCoordinatorKnowsOfLegsThatWereStoredAfterTheJobStopped) {
  constexpr std::size_t nodes = 5;
  Scenario scenario = in_zones(nodes, 0);
  scenario.conditions.disk.sync_latency = 1s;
  std::size_t short_reads = 0;
  for (const Indices& gone : std::vector<Indices>{{1, 2}, {1, 3}, {1, 4}, {2, 3}, {2, 4}, {3, 4}}) {
    const auto script = [&](Operator& it, std::size_t) {
      sleep(it.client, 20s);
      const std::size_t stored = read_all(it).records;
      for (const std::size_t node : gone) it.stage.cluster.machine(node).kill();
      it.stage.cluster.machine(0).kill();
      it.stage.cluster.start(0);
      sleep(it.client, 40s);
      const Read read = read_all(it);
      EXPECT_EQ(read.has_warned, read.records < stored);
      short_reads += read.records < stored ? 1 : 0;
      for (const std::size_t node : gone) it.stage.cluster.start(node);
    };
    with_a_cancelled_job(script, 120s, scenario);
  }
  EXPECT_GT(short_reads, 0U);
}

TEST(StoppedJobs, AReadAwaitsNoNodeThatItCanDoWithout) {
  with_a_cancelled_job([](Operator& it, std::size_t stored) {
    it.stage.cluster.machine(2).kill();
    const Duration began = it.stage.world.now();
    const client::Results results = client::Results::open(it.client, it.id).value();
    EXPECT_EQ(count_records(results).value(), stored);
    EXPECT_FALSE(results.has_met_losses());
    EXPECT_LT((it.stage.world.now() - began) / 1s, 5);
    it.stage.cluster.start(2);
  });
}

}  // namespace
}  // namespace tidewright::sim
