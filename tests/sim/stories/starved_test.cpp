// A machine whose host gives it a quarter of its processors, in a job whose tiles have owners.
#include "sim/stories/operator.hpp"
#include "traversal/work.hpp"
#include "unit/supply/wind_files.hpp"

namespace tidewright::sim {
namespace {

constexpr NodeId starved = 7;

Scenario on_files() {
  static const supply::WindFiles files(1, {1, 3, 10, 18});
  Scenario scenario = in_zones(12, 0);
  scenario.errands = {{.job = sample_job(fmt::format(R"(
      field = {{files = ['{}'], wind = ['u', 'v', 'w'], fastest = 1e6}}
      time = {{start = 1970-01-01T00:00:00Z, runtime = 15, step = 0.0625}}
      particles.count = 1200
      physics = {{name = "rk4"}}
      tuning = {{brick = [4, 4, 2], shard_size = 50, leg_steps = 32}})",
                                                     files.path(0).string())),
                       .submitted_at = 1s}};
  scenario.costs = {.step_ns = 500e9 / scenario.steps(), .task_max = 20ms, .tells_processor_time = true};
  for (Scenario::Node& node : scenario.nodes) node.settings.threads = 2;
  scenario.extra_time = 60s;
  return scenario;
}

struct Record {
  std::optional<Duration> slow_at;
  std::size_t visits_before = 0, visits_after = 0, others_after = 0;

  // `then` follows the verdict at once, while the node's particles and tiles move.
  void watch(const Stage& stage, std::function<void()> then) {
    stage.cluster.machine(starved).latest().loop.cores().set_share(0.25);
    stage.cluster.on_work = [=, this](const traversal::Work& work) {
      if (!work.view || work.visits.empty()) return;
      const bool is_slow = work.view->members[starved].standing == membership::Standing::slow;
      if (is_slow && !slow_at) {
        slow_at = stage.world.now();
        stage.world.after(0s, then);
      }
      if (!slow_at) visits_before += work.self == starved ? 1 : 0;
      if (slow_at && stage.world.now() > *slow_at + 1s && is_slow)
        ++(work.self == starved ? visits_after : others_after);
    };
  }
};

TEST(Starved, AMachineHandsItsWorkOnAndTheOthersCarryOn) {
  Record record;
  EXPECT_SOUND(tell(on_files(), [&](const Stage& stage) {
    stage.world.after(1s, [&, stage] { record.watch(stage, [] {}); });
  }));
  ASSERT_TRUE(record.slow_at);
  EXPECT_LT(*record.slow_at, 5s);
  EXPECT_GT(record.visits_before, 0);
  EXPECT_EQ(record.visits_after, 0);
  EXPECT_GT(record.others_after, 100);
}

TEST(Starved, AnyMachineMayBeLostWhileItsWorkMoves) {
  for (std::size_t lost = 0; lost < 12; ++lost) {
    Record record;
    EXPECT_SOUND(tell(on_files(), [&](const Stage& stage) {
      stage.world.after(
          1s, [&, stage] { record.watch(stage, [=] { stage.cluster.machine(lost).lose_power(); }); });
    }));
    EXPECT_TRUE(record.slow_at) << lost;
  }
}

// Returns whether both stayed slow. One that was only found late, and not starved, is soon present again.
bool expect_two_slow_machines_to_carry_on(Duration starved_from) {
  constexpr NodeId other = 0;  // the coordinator, since a successor would try both again
  Scenario scenario = on_files();
  scenario.costs.step_ns /= 2;
  scenario.extra_time = 10min;
  bool are_alone = false, stay_slow = true;
  Duration alone_at{};
  std::set<Duration> visits;  // since both were first slow
  EXPECT_SOUND(tell(scenario, [&](const Stage& stage) {
    stage.world.after(starved_from, [stage] {
      for (const NodeId node : {starved, other})
        stage.cluster.machine(node).latest().loop.cores().set_share(0.25);
    });
    stage.cluster.on_work = [&, stage](const traversal::Work& work) {
      if (!work.view) return;
      if (work.view->present(starved) || work.view->present(other)) {
        stay_slow &= stage.world.now() < 5s || stage.world.now() >= 25s;
        if (!are_alone) return;
      }
      if (!work.visits.empty()) visits.insert(stage.world.now());
      if (std::exchange(are_alone, true)) return;
      alone_at = stage.world.now();
      for (NodeId node = 0; node < 12; ++node)
        if (node != starved && node != other)
          stage.world.after(0s, [stage, node] { stage.cluster.machine(node).lose_power(); });
    };
  }));
  const auto has_visit = [&](Duration from, Duration until) {
    return visits.lower_bound(from) != visits.lower_bound(until);
  };
  // The fetcher may take 1 s to lose two readers of a part, then asks nobody for 3 s, and resumes at a tick.
  const Duration hold_ends = alone_at + 1s + 3s + 250ms;
  EXPECT_TRUE(has_visit(5s, std::clamp<Duration>(hold_ends, 6s, 6250ms)));
  for (Duration second = 6s; second < 27s; second += 1s)
    EXPECT_TRUE(has_visit(second, second + 1s)) << second / 1s;
  return stay_slow;
}

TEST(Starved, MachinesCarryOnIfAllTheOthersAreLost) {
  bool stayed_slow = false;
  for (Duration from = 1s; from < 1200ms; from += 20ms) {
    SCOPED_TRACE(fmt::format("starved from {} ms", from / 1ms));
    stayed_slow |= expect_two_slow_machines_to_carry_on(from);
  }
  EXPECT_TRUE(stayed_slow);
}

}  // namespace
}  // namespace tidewright::sim
