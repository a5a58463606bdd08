#include "traversal/sweep.hpp"

#include <gtest/gtest.h>

#include "dataset/formula/flows.hpp"

namespace tidewright::traversal {
namespace {

TEST(Sweep, BeginsAtTheRearOfACloudThatLiesAcrossTheSeam) {
  const field::Description field = dataset::describe_flow(field::Flow::jet, {64, 16, 16});
  const field::Bricks bricks(field, {{8, 8, 8}, {1, 1, 1}});
  const auto at = [&](std::int32_t x) { return QueueKey{.window = 3, .brick = bricks.at({x, 1, 0})}; };
  Queues queues;
  for (const std::int32_t x : {7, 0, 1}) queues.add(at(x), Bytes(80));

  for (const auto& [downstream, rear] : {std::pair(1, 7), std::pair(7, 1)}) {
    Sweep sweep(bricks);
    sweep.note_taken(at(0).brick, 80);
    sweep.note_left(at(downstream).brick, 80);
    sweep.survey(queues);
    for (const std::int32_t x : {7, 0, 1}) EXPECT_EQ(sweep.defers(at(x)), x != rear);
    EXPECT_TRUE(sweep.defers({.window = 4, .brick = at(rear).brick}));
    EXPECT_FALSE(sweep.defers({.window = 4, .member = 1}));
  }
}

}  // namespace
}  // namespace tidewright::traversal
