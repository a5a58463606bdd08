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

}  // namespace
}  // namespace tidewright::sim
