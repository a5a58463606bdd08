// What a loss costs: a roll call finds it in one wave, and only what was lost is done again.
#include "sim/stories/pulses.hpp"

namespace tidewright::sim {
namespace {

constexpr std::size_t nodes = 12;

// Its 12 legs take a second each.
Scenario job_of_legs(bool has_grid) {
  std::vector<std::string> hosts;
  for (std::size_t node = 0; node < nodes; ++node) hosts.push_back(fmt::format("h{}", node));
  Scenario scenario = plain_scenario(hosts);
  const std::string text = R"(
      field = {source = "vortices", cells = [16, 16, 16], interval = 0.125}
      time = {start = 0, end = 6, step = 0.015625, record_every = 0.125}
      particles.count = 1200
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 50, leg_steps = 32, sum_parts = 6})";
  const char* const grid = has_grid ? "\ngrid = [{name = 'g', x = [0, 1, 16], y = [0, 1, 16]}]" : "";
  scenario.errands = {{.job = sample_job(text + grid), .submitted_at = 1s}};
  scenario.costs = {.step_ns = 12e9 * nodes / static_cast<double>(scenario.steps()), .task_max = 10ms};
  return scenario;
}

struct Cost {
  std::uint64_t missed = 0, late = 0;  // particles that a roll call found, and that were found without one
  double legs_repeated = 0;            // as if by all particles
};

Cost cost_of(const Scenario& scenario, const std::function<void(const Stage&)>& story) {
  std::uint64_t steps = 0;
  Findings findings = tell(scenario, [&](const Stage& stage) {
    stage.cluster.on_work = [&, stage](const traversal::Work&) { steps = stage.cluster.effort().steps; };
    story(stage);
  });
  EXPECT_SOUND(findings);
  const Cost cost{findings.marks["particles that did not answer a roll call"],
                  findings.marks["particles that were found late"],
                  12 * (static_cast<double>(steps) / static_cast<double>(scenario.steps()) - 1)};
  return cost;
}

void pause(const Stage& stage, std::size_t node, Duration from, std::optional<Duration> length = {}) {
  stage.world.after(from, [=] { stage.cluster.machine(node).running()->loop.pause(); });
  if (length)
    stage.world.after(from + *length, [=] { stage.cluster.machine(node).running()->loop.resume(); });
}

TEST(Losses, ARollCallFindsAllThatANodeTookWithIt) {
  const Scenario scenario = job_of_legs(false);
  for (const std::size_t victim : {0, 5}) {
    for (const Duration at : {3100ms, 9900ms}) {
      const Cost cost = cost_of(scenario, [&](const Stage& stage) {
        stage.world.after(at, [=] { stage.cluster.machine(victim).kill(); });
      });
      EXPECT_GT(cost.missed, 0U);
      EXPECT_EQ(cost.late, 0U);
      EXPECT_LT(cost.legs_repeated, 0.6);
    }
  }
}

TEST(Losses, AndThoseOfANodeThatIsLostMeanwhile) {
  const Scenario scenario = job_of_legs(false);
  for (const job::Roll::Stage at :
       {job::Roll::Stage::note, job::Roll::Stage::answer, job::Roll::Stage::close}) {
    bool has_struck = false;
    const Cost cost = cost_of(scenario, [&](const Stage& stage) {
      stage.world.after(4s, [=] { stage.cluster.machine(3).kill(); });
      watch_pulses(stage, [&, stage](const control::Pulse& pulse) {
        for (const control::Traced& traced : pulse.beat.traced)
          if (traced.pulse.rolls.front().stage == at && !std::exchange(has_struck, true))
            stage.world.after(0s, [=] { stage.cluster.machine(4).kill(); });
      });
    });
    EXPECT_TRUE(has_struck);
    EXPECT_EQ(cost.late, 0U);
    EXPECT_LT(cost.legs_repeated, 1.2);
  }
}

TEST(Losses, OnlyTheSumsThatWereLostAreCountedAgain) {
  const Scenario scenario = job_of_legs(true);
  for (const Duration at : {5500ms, 9900ms}) {
    const Cost cost = cost_of(scenario, [&](const Stage& stage) {
      stage.world.after(at, [=] { stage.cluster.machine(5).kill(); });
    });
    EXPECT_LT(cost.legs_repeated, 0.8);  // a whole recount is 1 for each open leg
  }
}

// A newcomer finds the lead stale first. Further ones must not pass for a cluster that is still starting.
TEST(Losses, NewcomersNeitherSucceedTheCoordinatorNorHoldUpItsSuccessor) {
  Scenario scenario = job_of_legs(false);
  for (std::size_t node = nodes; node < nodes + 5; ++node) {
    const std::string host = fmt::format("h{}", node);
    scenario.nodes.push_back({{.address = host + ":1", .host = host, .field_memory_bytes = MiB},
                              4s + 1s * static_cast<int>(node - nodes)});
  }
  std::optional<Duration> homed_at;
  cost_of(scenario, [&](const Stage& stage) {
    stage.world.after(4s, [=] { stage.cluster.machine(0).lose_power(); });
    stage.world.after(7s, [=] { EXPECT_LT(stage.cluster.index_of(stage.onlooker.lead()), nodes); });
    watch_pulses(stage, [&, stage](const control::Pulse& pulse) {
      for (const control::Directive& directive : pulse.directives)
        if (!homed_at && stage.world.now() > 4s && !directive.orders.trace.empty())
          homed_at = stage.world.now();
    });
  });
  ASSERT_TRUE(homed_at);
  EXPECT_LT(*homed_at, 6s);
}

TEST(Losses, ANodeThatWakesCostsNoMoreThanOneThatIsLost) {
  const Scenario scenario = job_of_legs(false);
  for (const std::size_t victim : {0, 5}) {
    const Cost lost = cost_of(scenario, [&](const Stage& stage) {
      stage.world.after(3s, [=] { stage.cluster.machine(victim).kill(); });
    });
    const Cost woken = cost_of(scenario, [&](const Stage& stage) { pause(stage, victim, 3s, 5s); });
    EXPECT_LT(woken.legs_repeated, lost.legs_repeated + 0.25);
  }
}

}  // namespace
}  // namespace tidewright::sim
