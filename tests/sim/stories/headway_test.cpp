// Long legs, long pauses, many shards and little memory: what the seeds' jobs are too short or small to meet.
#include "control/messages.hpp"
#include "sim/cluster/user.hpp"
#include "sim/stories/pulses.hpp"
#include "store/messages.hpp"
#include "traversal/work.hpp"

namespace tidewright::sim {
namespace {

constexpr std::string_view grid = "\ngrid = [{name = 'g', x = [0, 1, 4], y = [0, 1, 4]}]";

// No record is made between the ends of a leg.
std::string job_text(int particles, int shard_size, int legs, int leg_steps) {
  return fmt::format(R"(
      field = {{source = "vortices", cells = [8, 8, 8], interval = 0.03125}}
      time = {{start = 0, end = {}, step = 0.03125}}
      particles.count = {}
      physics.name = "rk4"
      tuning = {{brick = [4, 4, 4], shard_size = {}, leg_steps = {}, sum_parts = 4}})",
                     legs * leg_steps / 32.0, particles, shard_size, leg_steps);
}

// With all its nodes, the job's steps take that long.
Scenario scenario_of(const std::vector<std::string>& hosts, SampleJob job, Duration length) {
  Scenario scenario = plain_scenario(hosts);
  scenario.errands = {{.job = std::move(job), .submitted_at = 1s}};
  scenario.costs = {.step_ns = static_cast<double>(length.count()) * hosts.size() / scenario.steps()};
  scenario.extra_time = 4 * length;
  return scenario;
}

// A thread of the simulator serves no messages during a task, so tasks are kept short.
Scenario slow_scenario(const std::vector<std::string>& hosts, SampleJob job, Duration length) {
  Scenario scenario = scenario_of(hosts, std::move(job), length);
  scenario.costs.task_max = 500ms;
  scenario.costs.rest = 100ms;
  return scenario;
}

TEST(Headway, ALegOfOverAnHourIsSteppedOnce) {
  const Scenario scenario = slow_scenario({"a", "b"}, sample_job(job_text(64, 32, 1, 2400)), 80min);
  const Findings findings = tell(scenario, {});
  EXPECT_SOUND(findings);
  EXPECT_GT(findings.marks.at("virtual seconds"), 3900U);
  EXPECT_FALSE(findings.marks.contains("seeds in which steps were repeated"));
}

// Neither side is a majority, and particles start again whenever the lead passes between them.
TEST(Headway, ALongLegEndsThoughHalfOfTheNodesAreLeftOutForGood) {
  for (const bool deaf : {true, false}) {
    Scenario scenario = slow_scenario({"a", "b", "c", "d"}, sample_job(job_text(32, 16, 1, 200)), 2min);
    scenario.extra_time = 60min;
    EXPECT_SOUND(tell(scenario, [=](const Stage& stage) {
      stage.world.after(5s, [=] {
        for (const std::size_t node : {2, 3}) {
          if (deaf) deafen(stage, node);
          for (const std::size_t other : {0, 1})
            if (!deaf) cut_link(stage, other, node);
        }
      });
    }));
  }
}

struct SlowRepair {
  std::map<store::ChunkKey, std::set<NodeId>> targets;
  bool retraced = false;
  Duration took{}, last_job_took{};  // from the loss
};

// A node is lost once two jobs are done. The second job's copies wait for over a minute behind the first's.
SlowRepair repair_slowly(bool beside_a_running_job) {
  Scenario scenario = scenario_of({"a", "b", "c", "d", "e", "f"}, sample_job(job_text(96, 1, 48, 1)), 2s);
  const auto add = [&](const std::string& name, const std::string& text, Duration at) {
    scenario.errands.push_back({.job = sample_job("name = '" + name + "'" + text), .submitted_at = at});
  };
  add("small", job_text(12, 1, 2, 1), 1500ms);
  if (beside_a_running_job) add("running", job_text(12, 1, 40, 40), 1700ms);
  add("late", job_text(1, 1, 1, 1), 8min);
  scenario.extra_time = 10min;
  SlowRepair repair;
  std::optional<User> visitor;
  bool repairing = false;
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.world.fabric.weigh = [&](platform::Channel channel, ByteView frame) {
      const auto message = channel == platform::Channel::store ? store::decode_message(frame) : std::nullopt;
      const auto* put = message && repairing ? std::get_if<store::Put>(&*message) : nullptr;
      if (put == nullptr) return frame.size();
      repair.targets[put->ticket.key].insert(put->ticket.to);
      return static_cast<std::size_t>(scenario.conditions.network.bytes_per_second / 16);
    };
    watch_pulses(stage, [&](const control::Pulse& pulse) {
      repair.retraced |= repairing && !pulse.beat.traced.empty();
    });
    visitor.emplace(stage.world, stage.cluster, "visitor", [&, stage](client::Client& client) {
      const auto count = [&](control::JobState state) {
        return std::ranges::count(client.cluster_status().value().jobs, state, &control::JobStatus::state);
      };
      while (count(control::JobState::done) < 2) sleep(client, 100ms);
      repairing = true;
      const Duration began = stage.world.now();
      stage.cluster.machine(5).kill();
      while (count(control::JobState::repairing) == 0) sleep(client, 100ms);
      for (; count(control::JobState::repairing) > 0; sleep(client, 100ms))
        if (count(control::JobState::running) > 0) repair.last_job_took = stage.world.now() - began;
      repair.took = stage.world.now() - began;
      repairing = false;
    });
    stage.world.after(2s, [&] { visitor->start(); });
  }));
  return repair;
}

TEST(Headway, ASlowRepairCopiesEachChunkOnce) {
  const SlowRepair repair = repair_slowly(false);
  EXPECT_GT(repair.took, 50s);
  EXPECT_GT(repair.targets.size(), 1000U);
  const auto is_surplus = [](const auto& chunk) { return chunk.second.size() > 1; };
  EXPECT_LE(std::ranges::count_if(repair.targets, is_surplus), 30);
  EXPECT_FALSE(repair.retraced);
}

TEST(Headway, AndARunningJobDoesNotWaitForItsEnd) {
  const SlowRepair repair = repair_slowly(true);
  EXPECT_GT(repair.last_job_took, 0s);
  EXPECT_LT(repair.last_job_took, repair.took - 15s);
}

TEST(Headway, ALongRecountIsLeftToFinish) {
  const Scenario scenario =
      slow_scenario({"a", "b", "c"}, sample_job(job_text(96, 32, 1, 400) + std::string(grid)), 10min);
  std::uint32_t recounts = 0;
  const Findings findings = tell(scenario, [&](const Stage& stage) {
    stage.world.after(1min, [stage] { stage.cluster.machine(2).kill(); });
    watch_pulses(stage, [&](const control::Pulse& pulse) {
      for (const control::Traced& traced : pulse.beat.traced)
        for (const auto& [member, summing] : traced.pulse.summing) recounts = summing.recount.serial;
    });
  });
  EXPECT_SOUND(findings);
  EXPECT_EQ(recounts, 1U);
}

TEST(Headway, ANodeThatKeepsRestartingIsKeptOutOfRecounts) {
  Scenario scenario =
      slow_scenario({"a", "b", "c", "d"}, sample_job(job_text(256, 16, 1, 400) + std::string(grid)), 1min);
  scenario.extra_time = 20min;
  std::uint32_t recounts = 0;
  const Findings findings = tell(scenario, [&](const Stage& stage) {
    for (Duration at = 10s; at < 15min; at += 8s) {
      stage.world.after(at, [stage] { stage.cluster.machine(3).kill(); });
      stage.world.after(at + 100ms, [stage] { stage.cluster.start(3); });
    }
    watch_pulses(stage, [&](const control::Pulse& pulse) {
      for (const control::Traced& traced : pulse.beat.traced)
        for (const auto& [member, summing] : traced.pulse.summing) recounts = summing.recount.serial;
    });
  });
  EXPECT_SOUND(findings);
  EXPECT_GE(recounts, 1U);
  EXPECT_LE(recounts, 4U);
}

TEST(Headway, ASlowSeedTakesTurnsInARecountToo) {
  const Scenario scenario =
      scenario_of({"a", "b", "c"}, heavy_sample_job(job_text(96, 32, 1, 32) + std::string(grid)), 6s);
  std::size_t turns = 0;
  const Findings findings = tell(scenario, [&](const Stage& stage) {
    stage.world.after(3s, [stage] { stage.cluster.machine(2).kill(); });
    stage.cluster.on_work = [&](const traversal::Work& work) {
      if (!work.seeding) return;
      const_cast<traversal::Work&>(work).processor_time = 1h;  // so a turn is one particle
      turns += work.seeding->admitted.expired() ? 1 : 0;       // it is for no home
    };
  });
  EXPECT_SOUND(findings);
  EXPECT_GE(turns, 96U);
}

TEST(Headway, ALongPauseReleasesNothingAgain) {
  Scenario scenario = scenario_of({"a", "b"}, sample_job(job_text(96, 48, 1, 32)), 3s);
  scenario.costs.task_max = 10ms;
  scenario.extra_time = 40min;
  const Findings findings = tell(scenario, [](const Stage& stage) {
    // The lack of a quorum pauses the job, and meanwhile no node steps, as if none had its wind.
    const auto pause = [stage](bool is_paused) {
      stage.world.registry.down = is_paused;
      stage.cluster.idlers = is_paused ? std::set<std::size_t>{0, 1} : std::set<std::size_t>{};
    };
    stage.world.after(1500ms, [=] { pause(true); });
    stage.world.after(40min, [=] { pause(false); });
  });
  EXPECT_SOUND(findings);
  EXPECT_GT(findings.marks.at("virtual seconds"), 2400U);
  EXPECT_FALSE(findings.marks.contains("seeds in which steps were repeated"));
}

TEST(Headway, ANodeThatIsHeardButNeverStepsIsNamedAndThenDoneWithout) {
  Scenario scenario = scenario_of({"a", "b", "c"}, sample_job(job_text(96, 48, 1, 32)), 3s);
  scenario.extra_time = 40min;
  scenario.costs.task_max = 10ms;
  std::string reason;
  const Findings findings = tell(scenario, [&](const Stage& stage) {
    const auto homeless = std::make_shared<std::set<NodeId>>(std::set<NodeId>{0, 1, 2});
    watch_pulses(stage, [&, stage, homeless](const control::Pulse& pulse) {
      for (const control::Directive& directive : pulse.directives)
        if (!directive.orders.trace.empty()) homeless->erase(directive.node);
      if (homeless->size() == 1)
        stage.cluster.idlers = {
            *stage.cluster.index_of(stage.onlooker.view().members[*homeless->begin()].address)};
      for (const control::Traced& traced : pulse.beat.traced)
        if (!traced.status.reason.empty()) reason = traced.status.reason;
    });
  });
  EXPECT_SOUND(findings);
  EXPECT_NE(reason.find("has the oldest particles"), std::string::npos) << reason;
}

TEST(Headway, AJobWithAGridEndsThoughItsShardsMustWaitForHomes) {
  for (const int shards : {2046, 2100}) {
    Scenario scenario =
        scenario_of({"a", "b"}, sample_job(job_text(shards, 1, 26, 1) + std::string(grid)), 2s);
    scenario.conditions.disk = {.latency = 10us, .sync_latency = 20us};
    EXPECT_SOUND(tell(scenario, {}));
  }
}

TEST(Headway, ARecountIsOrderedInWavesThatFitTheParticleMemory) {
  Scenario scenario =
      scenario_of({"a", "b", "c"}, sample_job(job_text(1200, 50, 2, 8) + std::string(grid)), 6s);
  for (auto& node : scenario.nodes) node.settings.particle_memory_bytes = 16 * KiB;
  scenario.costs.task_max = 10ms;
  std::map<Duration, std::size_t> ordered;  // by pulse
  const Findings findings = tell(scenario, [&](const Stage& stage) {
    stage.world.after(1500ms, [stage] { stage.cluster.machine(2).kill(); });
    watch_pulses(stage, [&](const control::Pulse& pulse) {
      for (const control::Directive& directive : pulse.directives)
        for (const ledger::TraceOrder& order : directive.orders.trace)
          if (order.recount != 0) ++ordered[pulse.beat.round];
    });
  });
  EXPECT_SOUND(findings);
  ASSERT_FALSE(ordered.empty());
  for (const auto& [round, shards] : ordered)
    EXPECT_LE(shards, 2U);  // an eighth of each living node's memory
}

TEST(Headway, WavesOfRecountsOutliveTheirCoordinatorWhateverTheMembers) {
  for (const int members : {1, 3, 7}) {
    for (const int wave : {1, 2, 5}) {
      std::string text = job_text(400, 25, 2, 8) + std::string(grid);
      text.replace(text.find("interval"), 0, fmt::format("members = {}, ", members));
      Scenario scenario = scenario_of({"a", "b", "c", "d"}, sample_job(text), 6s);
      for (auto& node : scenario.nodes) node.settings.particle_memory_bytes = 16 * KiB;
      scenario.costs.task_max = 10ms;
      scenario.extra_time = 5min;
      int waves = 0;
      const Findings findings = tell(scenario, [&](const Stage& stage) {
        stage.world.after(1500ms, [stage] { stage.cluster.machine(3).kill(); });
        // That alone may leave every step counted once, and so need no recount.
        stage.world.after(2500ms, [stage] { stage.cluster.machine(2).kill(); });
        stage.world.after(2600ms, [stage] { stage.cluster.start(2); });
        watch_pulses(stage, [&, stage](const control::Pulse& pulse) {
          for (const control::Directive& directive : pulse.directives) {
            if (directive.orders.trace.empty() || directive.orders.trace.back().recount == 0) continue;
            if (++waves == wave) stage.world.after(20ms, [stage] { stage.cluster.machine(0).kill(); });
          }
        });
      });
      EXPECT_SOUND(findings) << members << " " << wave;
      EXPECT_GE(waves, wave) << members;
    }
  }
}

// Every node runs late. Then a client asks, while the coordinator is kept waiting for seconds.
control::JobStatus status_in_a_crowd(bool coordinator_is_killed) {
  Scenario scenario = plain_scenario(std::vector<std::string>(24, "a"));
  scenario.costs.step_ns *= 3;
  control::JobStatus status;
  const Findings findings = tell(scenario, [&](const Stage& stage) {
    const auto hold = [stage](std::size_t node, Duration from, Duration length) {
      stage.world.after(from, [=] { stage.cluster.machine(node).running()->loop.pause(); });
      stage.world.after(from + length, [=] { stage.cluster.machine(node).running()->loop.resume(); });
    };
    for (std::size_t node = 0; node < stage.cluster.size(); ++node)
      for (int turn = 0; turn < 16; ++turn) hold(node, 2s + turn * 500ms + node * 10ms, 490ms);
    if (coordinator_is_killed) {
      stage.world.after(11s, [stage] {
        stage.world.registry.down = true;
        stage.cluster.machine(0).kill();
      });
      stage.world.after(20s, [stage] { stage.world.registry.down = false; });
    } else {
      hold(0, 11s, 4s);
    }
    stage.world.after(11s, [&, stage] {
      const auto ask = [&](client::Client& client) { status = client.cluster_status().value().jobs.at(0); };
      stage.users.emplace_back(stage.world, stage.cluster, "asker", ask).start();
    });
  });
  EXPECT_SOUND(findings);
  return status;
}

TEST(Headway, AJobIsNotCalledPausedBecauseACrowdedCoordinatorAnswersLate) {
  const control::JobStatus status = status_in_a_crowd(false);
  EXPECT_EQ(status.state, control::JobState::running) << status.reason;
  EXPECT_NE(status.reason.find("crowded"), std::string::npos) << status.reason;
  EXPECT_EQ(status_in_a_crowd(true).state, control::JobState::paused);
}

}  // namespace
}  // namespace tidewright::sim
