// What one machine's trouble does to the members of an ensemble.
#include "control/messages.hpp"
#include "sim/cluster/throttle.hpp"
#include "sim/stories/operator.hpp"
#include "sim/stories/pulses.hpp"
#include "traversal/work.hpp"

namespace tidewright::sim {
namespace {

// Member m has the nodes whose ids leave m when divided by 3.
Scenario three_pools() {
  Scenario scenario = plain_scenario({"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"});
  scenario.errands[0].job = sample_job(R"(
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5, members = 3}
      time = {start = 0, end = 8, step = 0.03125, record_every = 0.5}
      particles.count = 96
      physics.name = "euler"
      tuning = {brick = [4, 4, 4], shard_size = 8, leg_steps = 16, pool_nodes = 4})");
  scenario.costs.step_ns = 100e9 / scenario.steps();
  return scenario;
}

struct Record {
  std::array<std::set<NodeId>, 3> steppers;  // by member
  std::set<std::uint32_t> copied;            // members whose particles were released again
  std::vector<NodeId> new_homes;             // after the first were dealt

  void watch(const Stage& stage) {
    stage.cluster.on_work = [this](const traversal::Work& work) {
      for (const traversal::Work::Visit& visit : work.visits) {
        steppers.at(visit.queue.member).insert(work.self);
        if (visit.queue.is_copy) copied.insert(visit.queue.member);
      }
    };
    drop_frames(stage, [this, stage](std::size_t, std::size_t, platform::Channel channel, ByteView frame) {
      const auto message = channel == platform::Channel::control ? control::decode(frame) : std::nullopt;
      const auto* pulse = message ? std::get_if<control::Pulse>(&*message) : nullptr;
      if (pulse == nullptr || pulse->relayed || stage.world.now() < 3s) return false;
      for (const control::Directive& directive : pulse->directives)
        new_homes.insert(new_homes.end(), directive.orders.trace.size(), directive.node);
      return false;
    });
  }
};

TEST(Pools, ALostMachinesWorkAndHomesStayInItsPool) {
  Record record;
  Scenario scenario = three_pools();
  scenario.costs.step_ns *= 2;
  scenario.costs.overrun_max = 1s;  // or else tasks are cut short, and the other pools end before 7 s
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    record.watch(stage);
    stage.world.after(3s, [stage] { stage.cluster.machine(7).lose_power(); });
    // The other pools end sooner, and then lend their nodes.
    stage.world.after(7s, [stage] { stage.cluster.on_work = [](const auto&) {}; });
  }));
  for (std::uint32_t member = 0; member < 3; ++member) {
    EXPECT_EQ(record.steppers[member].size(), 4);
    for (const NodeId node : record.steppers[member]) EXPECT_EQ(node % 3, member);
  }
  EXPECT_EQ(record.copied, std::set<std::uint32_t>{1});
  EXPECT_EQ(record.new_homes.size(), 3);
  for (const NodeId node : record.new_homes) EXPECT_EQ(node % 3, 1);
}

TEST(Pools, ARollCallWaitsForNoNodeOfAnotherPool) {
  std::set<std::uint32_t> called;
  std::optional<Duration> began_at, closed_at;
  EXPECT_SOUND(tell(three_pools(), [&](const Stage& stage) {
    stage.world.after(3s, [stage] { stage.cluster.machine(7).kill(); });
    watch_pulses(stage, [&, stage](const control::Pulse& pulse) {
      for (const control::Traced& traced : pulse.beat.traced) {
        for (std::uint32_t pool = 0; pool < traced.pulse.rolls.size() && !closed_at; ++pool) {
          const job::Roll::Stage at = traced.pulse.rolls[pool].stage;
          if (at == job::Roll::Stage::none) continue;
          called.insert(pool);
          if (at == job::Roll::Stage::close) closed_at = stage.world.now();
          if (std::exchange(began_at, began_at.value_or(stage.world.now()))) continue;
          stage.world.after(0s, [stage] { stage.cluster.machine(11).latest().loop.pause(); });
          stage.world.after(700ms, [stage] { stage.cluster.machine(11).latest().loop.resume(); });
        }
      }
    });
  }));
  EXPECT_EQ(called, std::set<std::uint32_t>{1});
  ASSERT_TRUE(closed_at);
  EXPECT_LT(*closed_at - *began_at, 500ms);
}

TEST(Pools, AMemberWhosePoolIsLostWholeIsTracedByAnother) {
  EXPECT_SOUND(tell(three_pools(), [](const Stage& stage) {
    for (const std::size_t node : {1, 4, 7, 10})
      stage.world.after(3s, [stage, node] { stage.cluster.machine(node).lose_power(); });
  }));
}

TEST(Pools, NoShardGoesToTheRestOfAZoneThatIsBeingFoundAbsent) {
  Scenario scenario = three_pools();
  scenario.errands[0].job.submission.job.plan.pool_nodes = 0;
  for (std::size_t node = 0; node < 12; ++node) scenario.nodes[node].settings.zone = std::to_string(node / 4);
  Record record;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    record.watch(stage);
    // The first refuses connections, and so is found absent at once. The others are only silent.
    stage.world.after(3s, [stage] {
      stage.cluster.machine(11).kill();
      for (const std::size_t node : {8, 9, 10}) stage.cluster.machine(node).lose_power();
    });
  }));
  EXPECT_GE(record.new_homes.size(), 12);
  for (const NodeId node : record.new_homes) EXPECT_LT(node, 8);
}

TEST(Pools, AHomeMovesOnlyForSlownessThatLasts) {
  for (const Duration length : {2s, 60s}) {
    Record record;
    Scenario scenario = three_pools();
    scenario.costs.step_ns *= 2;
    scenario.costs.overrun_max =
        1s;  // or else tasks are cut short, and the job ends before any home could move
    EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
      record.watch(stage);
      stage.world.after(3s, [=] { throttle(stage.world, stage.cluster.machine(7), length, 0.9); });
      stage.world.after(10s, [stage] { EXPECT_TRUE(stage.onlooker.any_job_open()); });
    }));
    EXPECT_EQ(record.new_homes.size(), length == 2s ? 0 : 3);
  }
}

TEST(Pools, ANewcomerWorksUnderAForgottenIdWhileItsLastHolderWakes) {
  Scenario scenario = three_pools();
  scenario.nodes.push_back({{.address = "m:12", .host = "m", .field_memory_bytes = MiB}, 50s});
  scenario.errands.push_back(scenario.errands[0]);
  scenario.errands[1].job.submission.job.name = "second";
  scenario.errands[1].submitted_at = 55s;
  operate(scenario, [](Operator& it) {
    std::map<NodeId, int> visits;
    it.stage.cluster.machine(7).latest().loop.pause();
    ASSERT_TRUE(it.await([&] { return it.set({7}, membership::Service::forgotten).has_value(); }));
    ASSERT_TRUE(it.await([&] { return it.stage.world.now() > 54s; }));
    EXPECT_EQ(it.stage.onlooker.view().members.at(7).address, "m:12");
    it.stage.cluster.on_work = [&](const traversal::Work& work) { visits[work.self] += work.visits.size(); };
    EXPECT_TRUE(it.await([&] { return visits[7] > 50; }, 10s));
    it.stage.cluster.on_work = [](const auto&) {};
    it.stage.cluster.machine(7).latest().loop.resume();
    sleep(it.client, 20s);
    EXPECT_TRUE(it.stage.onlooker.view().present(7));
  });
}

}  // namespace
}  // namespace tidewright::sim
