#include "control/coordinator/crashes.hpp"

#include <gtest/gtest.h>

namespace tidewright::control {

TEST(Crashes, OneFaultyMachineAndRareCrashesDoNotCondemnAJob) {
  Crashes crashes;
  for (const double at : {0, 5, 5, 9}) crashes.add({1, "a:1", "SIGSEGV", at});
  crashes.add({1, "b:1", "SIGSEGV", 3600});
  crashes.add({1, "a:1", "SIGSEGV", 9});
  EXPECT_FALSE(crashes.verdict());
  crashes.add({1, "a:1", "SIGABRT", 3605});
  EXPECT_TRUE(crashes.verdict());
}

}  // namespace tidewright::control
