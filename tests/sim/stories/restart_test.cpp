// Nodes that take long to check their disks.
#include "client/results.hpp"
#include "sim/stories/operator.hpp"

namespace tidewright::sim {
namespace {

std::size_t bytes_of_chunks(const Stage& stage) {
  std::size_t bytes = 0;
  for (std::size_t node = 0; node < stage.cluster.size(); ++node) {
    for (const auto& [name, file] : stage.cluster.machine(node).drive.files())
      bytes += name.ends_with(".chunks") ? file.bytes.size() : 0;
  }
  return bytes;
}

TEST(Restart, ResultsAreServedAtOnceAndNothingIsRepairedWhileDisksAreChecked) {
  Scenario scenario = in_zones(4, 0);
  scenario.errands[0] = {.job = sample_job(R"(
      field = {source = "vortices", cells = [8, 8, 8], interval = 0.5}
      time = {start = 0, end = 8, step = 0.03125, record_every = 0.03125}
      particles.count = 3200
      physics.name = "euler"
      tuning = {brick = [4, 4, 4], shard_size = 400, leg_steps = 128})"),
                         .submitted_at = 1s};
  scenario.costs.step_ns = 100;
  scenario.extra_time = 20min;
  const job::Track first = scenario.errands[0].job.tracks.front();

  operate(
      std::move(scenario),
      [&](Operator& it) {
        ASSERT_TRUE(it.await_done());
        sleep(it.client, 30s);
        const std::size_t bytes = bytes_of_chunks(it.stage);
        const std::uint64_t steps = it.stage.cluster.effort().steps;
        const double speed = std::exchange(it.stage.world.conditions.disk.bytes_per_second, 1e5);
        for (std::size_t node = 0; node < 4; ++node) it.stage.cluster.machine(node).kill();
        for (std::size_t node = 0; node < 4; ++node) it.stage.cluster.start(node);
        const Duration began = it.stage.world.now();

        Bytes values;
        EXPECT_TRUE(
            client::Results::open(it.client, it.id).value().source()({0, 1}, [&](auto tracks) -> Result<> {
              values = tracks.front().values;
              return {};
            }));
        EXPECT_EQ(values, first.values);
        EXPECT_LT(it.stage.world.now() - began, 8s);

        EXPECT_TRUE(it.await(
            [&] { return sleep(it.client, 1s), it.client.status(it.id)->state == control::JobState::done; },
            4min));
        EXPECT_GT(it.stage.world.now() - began, 2min);
        EXPECT_EQ(bytes_of_chunks(it.stage), bytes);
        EXPECT_EQ(it.stage.cluster.effort().steps, steps);
        it.stage.world.conditions.disk.bytes_per_second = speed;
      },
      5min);
}

}  // namespace
}  // namespace tidewright::sim
