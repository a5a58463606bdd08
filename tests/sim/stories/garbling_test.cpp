// Peers are trusted for what they say, so a garbled message may spoil or fail its job. It must not crash a
// node.
#include "sim/stories/story.hpp"

namespace tidewright::sim {
namespace {

// Returns how many frames it garbled.
int garble(std::uint64_t seed) {
  Scenario scenario = plain_scenario({"a", "b", "c", "d"});
  scenario.costs.step_ns /= 4;
  std::mt19937_64 random(seed);
  int left = 30;
  tell(scenario, [&](const Stage& stage) {
    auto& tap = stage.world.fabric.tap;
    tap = [&, next = tap](std::size_t from, std::size_t to, platform::Channel channel, Bytes& frame) {
      if (channel == platform::Channel::exchange && left > 0 && random() % 40 == 0) {
        --left;
        frame[random() % frame.size()] ^= static_cast<std::byte>(1 << random() % 8);
      }
      return next(from, to, channel, frame);
    };
  });
  return 30 - left;
}

TEST(Garbling, OfParticlesAndResultsCrashesNoNode) {
  int garbled = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) garbled += garble(seed);
  EXPECT_GT(garbled, 100);
}

}  // namespace
}  // namespace tidewright::sim
