#include "sim/stories/operator.hpp"

namespace tidewright::sim {
namespace {

TEST(Bystanders, ADrainEndsOnceAnotherNodesHungDiskHasBeenReplaced) {
  Scenario scenario = in_zones(5, 0, 3);
  scenario.extra_time = 200s;
  operate(
      scenario,
      [](Operator& it) {
        ASSERT_TRUE(it.await_done());
        sleep(it.client, 5s);
        it.stage.cluster.machine(3).running()->disk.freeze(150s);
        ASSERT_TRUE(it.set({2}, membership::Service::draining));
        const Duration began = it.stage.world.now();
        EXPECT_TRUE(it.await_drained({2}, 120s));
        EXPECT_LT(it.stage.world.now() - began, 120s);
      },
      200s);
}

TEST(Bystanders, NoJobPassesAsRereadWhileTheLeavingNodeIsOutOfSight) {
  operate(in_zones(3, 0), [](Operator& it) {
    ASSERT_TRUE(it.await_done());
    sleep(it.client, 25s);
    const std::size_t leaver = (it.coordinator() + 1) % 3;
    const std::set<store::ChunkKey> all = it.stage.durability.chunks_on(leaver);
    ASSERT_TRUE(it.set({leaver}, membership::Service::draining));
    bool has_gone = false;
    const auto go_on = [&] {
      if (std::exchange(has_gone, true)) return true;
      it.stage.cluster.machine(leaver).kill();
      sleep(it.client, 3s);
      it.stage.durability.damage((leaver + 1) % 3, [](Drive& drive) {
        Drive::Files files = drive.files();
        for (auto& [name, file] : files)
          if (name.ends_with(".chunks")) std::ranges::fill(file.bytes, std::byte{0});
        drive.replace_with(files);
      });
      return true;
    };
    ASSERT_TRUE(it.await([&] {
      std::ignore = it.client.departure(it.addresses({leaver}), go_on);
      return has_gone;
    }));
    it.stage.cluster.start(leaver);
    ASSERT_TRUE(it.await_drained({leaver}));
    EXPECT_TRUE(it.stage.durability.chunks_on((leaver + 1) % 3) == all);
  });
}

}  // namespace
}  // namespace tidewright::sim
