#include "traversal/queues.hpp"

#include <gtest/gtest.h>

namespace tidewright::traversal {
namespace {

TEST(Queues, TheLatestParticlesAreShedFirstButNeverThoseThatStayHome) {
  Queues queues;
  for (const std::uint32_t window : {1, 2, 3}) queues.add({window}, Bytes(80));
  queues.add({.window = 4, .stays_home = true}, Bytes(80));

  EXPECT_EQ(queues.shed(120), 120U);
  EXPECT_EQ(queues.find({3}), queues.end());
  EXPECT_EQ(queues.find({2})->second.particles.bytes(), 40U);
  EXPECT_EQ(queues.shed(800), 120U);
  EXPECT_EQ(queues.bytes(), 80U);
  EXPECT_TRUE(queues.begin()->first.stays_home);
}

TEST(Queues, EachMemberIsAskedOnceHowFarItsWindowsAreDue) {
  Queues queues;
  for (const std::uint32_t member : {0, 1, 3})
    for (std::uint32_t window = member; window < 100; ++window)
      for (const field::BrickIndex brick : {0, 7}) queues.add({window, member, brick}, Bytes(8));

  std::vector<std::pair<std::uint32_t, std::uint32_t>> asked;
  std::vector<QueueKey> taken;
  queues.take_until(
      [&](std::uint32_t member, std::uint32_t oldest) {
        asked.emplace_back(member, oldest);
        return 1U;
      },
      [&](QueueKey key, const Pile&) { taken.push_back(key); });

  EXPECT_EQ(asked, (decltype(asked){{0, 0}, {1, 1}, {3, 3}}));
  EXPECT_EQ(taken, (std::vector<QueueKey>{{0, 0, 0}, {0, 0, 7}, {1, 0, 0}, {1, 0, 7}, {1, 1, 0}, {1, 1, 7}}));
  EXPECT_EQ(queues.size(), 2U * (98 + 98 + 97));
}

}  // namespace
}  // namespace tidewright::traversal
