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

}  // namespace
}  // namespace tidewright::traversal
