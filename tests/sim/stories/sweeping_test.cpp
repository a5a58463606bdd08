// Hundreds of nodes on a few cores, whose particles hop only between stages.
#include "sim/stories/story.hpp"

namespace tidewright::sim {
namespace {

TEST(Sweeping, AJobOutlivesKillsAPauseAndCutLinks) {
  Scenario scenario = plain_scenario(std::vector<std::string>(260, "one"));
  for (auto& [settings, start] : scenario.nodes) {
    settings.cores = 8;
    start /= 20;
  }
  scenario.errands[0].job = sample_job(R"(
      field = {source = "vortices", cells = [16, 16, 16], interval = 0.5, members = 2}
      time = {start = 0, end = 10, step = 0.03125, record_every = 0.5}
      particles.count = 96
      physics.name = "rk4"
      tuning = {brick = [4, 4, 4], shard_size = 8, leg_steps = 32})");
  scenario.costs.step_ns = 1e6;
  const std::uint64_t steps = scenario.steps();
  std::uint64_t steps_before_faults = 0;
  EXPECT_SOUND(tell(std::move(scenario), [&](const Stage& stage) {
    stage.world.after(2s, [&steps_before_faults, stage] {
      steps_before_faults = stage.cluster.effort().steps;
      for (std::size_t node = 5; node + 3 < stage.cluster.size(); node += 20) {
        stage.cluster.machine(node).kill();
        cut_link(stage, node + 1, node + 2);
        stage.cluster.machine(node + 3).latest().loop.pause();
        stage.world.after(3s, [stage, node] { stage.cluster.machine(node + 3).latest().loop.resume(); });
      }
    });
  }));
  EXPECT_GT(steps_before_faults, 0U);
  EXPECT_LT(steps_before_faults, steps);
}

}  // namespace
}  // namespace tidewright::sim
