#include "node/availability.hpp"

#include <gtest/gtest.h>

namespace tidewright::node {
namespace {

using namespace std::chrono_literals;

// Of a node of 8 threads, whose tasks get `stepped` of a processor in every millisecond between them.
double settled(std::size_t tasks, platform::Duration stepped) {
  Availability availability(8);
  for (int turn = 1; turn <= 20'000; ++turn) {
    availability.note_tasks(tasks, platform::Instant(turn * 1ms));
    availability.note_stepping(stepped);
  }
  return availability.value();
}

TEST(Availability, ABusyNodeHasWhatItsStepsGet) {
  EXPECT_NEAR(settled(12, 6ms), 0.75, 0.01);
  EXPECT_NEAR(settled(12, 2ms), 0.25, 0.01);
}

TEST(Availability, ANodeWithLittleWorkDoesNotSeemSlow) { EXPECT_GT(settled(1, 100us), 0.6); }

TEST(Availability, APauseIsNoStarvation) {
  Availability availability(2);
  for (int task = 0; task < 1000; ++task) availability.note_task(8ms, 10ms);
  for (int thread = 0; thread < 2; ++thread) availability.note_task(8ms, 30s);
  EXPECT_GT(availability.efficiency({}), 0.55);
}

TEST(Availability, AStarvedNodeSeemsSlowEvenWhenIdleUntilThatIsForgotten) {
  Availability availability(8);
  EXPECT_EQ(availability.efficiency({}), 0);
  for (int task = 0; task < 10'000; ++task) availability.note_task(1ms, 4ms);
  availability.note_tasks(0, platform::Instant(1min));
  EXPECT_NEAR(availability.efficiency(platform::Instant(2min)), 0.25, 0.01);
  EXPECT_LT(availability.value(), 0.25);
  EXPECT_EQ(availability.efficiency(platform::Instant(1h)), 0);
}

}  // namespace
}  // namespace tidewright::node
