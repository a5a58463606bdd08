#include "traversal/horizon.hpp"

#include <gtest/gtest.h>

namespace tidewright::traversal {
namespace {

// Of a node with one second of visits in `window`, whose neighbours are in window 50.
double backlog_s(std::uint32_t window, std::uint32_t windows = 100) {
  Horizon horizon(windows);
  horizon.add({window}, 1e9);
  horizon.place(0, 50);
  return horizon.backlog_ns() / 1e9;
}

TEST(Horizon, ALateNodeHasMoreBacklogForTheSameParticles) {
  EXPECT_DOUBLE_EQ(backlog_s(50), 1);
  EXPECT_GT(backlog_s(44), 1.4);
  EXPECT_LT(backlog_s(56), 0.6);
  EXPECT_EQ(backlog_s(80), 0);
}

TEST(Horizon, NothingIsDueAfterTheEndOfTheRun) { EXPECT_LT(backlog_s(50, 51), 0.1); }

TEST(Horizon, MembersAreWeighedApart) {
  Horizon horizon(100);
  horizon.add({10, 0}, 3e9);
  horizon.add({14, 0}, 1e9);
  horizon.add({70, 1}, 1e9);
  horizon.place(0, std::nullopt);
  horizon.place(1, std::nullopt);
  EXPECT_DOUBLE_EQ(horizon.mean_window(0), 11);
  EXPECT_DOUBLE_EQ(horizon.backlog_ns(), 5e9);
}

}  // namespace
}  // namespace tidewright::traversal
