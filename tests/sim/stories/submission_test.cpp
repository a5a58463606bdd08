// What must be on the drives before `submit` returns.
#include "sim/stories/story.hpp"

namespace tidewright::sim {
namespace {

// The second node files the deed at once, and is destroyed before the first has filed it.
TEST(Submission, ACopyThatWasGoneBeforeTheNextWasMadeDoesNotCount) {
  EXPECT_SOUND(tell(plain_scenario({"a", "b"}), [](const Stage& stage) {
    const double factor =
        platform::seconds(300ms) / platform::seconds(stage.world.conditions.disk.sync_latency);
    stage.world.after(990ms, [=] { stage.cluster.machine(0).running()->disk.slow_down(factor); });
    stage.world.after(1100ms, [=] {
      EXPECT_EQ(stage.durability.all_on(0).size(), 0U);
      EXPECT_EQ(stage.durability.all_on(1).size(), 1U);
      stage.cluster.machine(1).lose_power();
      stage.durability.damage(1, [](Drive& drive) { drive.replace_with({}); });
    });
    stage.world.after(3s, [=] {
      stage.cluster.machine(0).running()->disk.slow_down(1);
      stage.cluster.start(1);
    });
  }));
}

}  // namespace
}  // namespace tidewright::sim
