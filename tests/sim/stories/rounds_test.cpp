// Shards that take turns through a large grid.
#include "sim/stories/story.hpp"

namespace tidewright::sim {
namespace {

TEST(Rounds, AGridIsRightWhicheverNodeIsLostWhileShardsTakeTurns) {
  for (std::size_t victim = 0; victim < 4; ++victim) {
    Scenario scenario = plain_scenario({"a", "b", "c", "d"});
    for (auto& node : scenario.nodes) node.settings.particle_memory_bytes = 2 * KiB;
    scenario.errands[0].job = sample_job(R"(
        field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
        time = {start = 0, end = 4, step = 0.0078125, record_every = 1}
        particles.count = 2048
        physics.name = "euler"
        grid = [{name = "g", x = [0, 1, 256], y = [0, 1, 256]}]
        tuning = {brick = [4, 4, 4], shard_size = 128, leg_steps = 32, sum_parts = 1})");
    scenario.costs.step_ns = 12e9 / scenario.steps();
    EXPECT_SOUND(tell(std::move(scenario), [victim](const Stage& stage) {
      stage.world.after(2s + 900ms * victim, [stage, victim] { stage.cluster.machine(victim).lose_power(); });
    })) << victim;
  }
}

}  // namespace
}  // namespace tidewright::sim
