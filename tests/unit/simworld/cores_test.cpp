#include "sim/world/cores.hpp"

#include <gtest/gtest.h>

namespace tidewright::sim {
namespace {

using namespace std::chrono_literals;

TEST(Cores, WorkSlowsWithCompanyAndThenInProportion) {
  Cores cores(3, {.alone = 1, .together = 2});
  for (const double expected : {1.0, 1.5, 2.0, 2.0 * 4 / 3, 2.0 * 5 / 3}) {
    EXPECT_DOUBLE_EQ(cores.slowness(0s), expected);
    cores.take();
  }
}

TEST(Cores, ATunnelTakesItsTimeFromBusyThreadsOnlyAndGivesItBack) {
  Cores full(1), roomy(8);
  Duration now{};
  for (; now < 1s; now += 100us) {
    full.work_aside(now, 50us);
    roomy.work_aside(now, 50us);
  }
  EXPECT_NEAR(full.slowness(now), 1.5, 0.01);
  EXPECT_EQ(roomy.slowness(now), 1);
  EXPECT_NEAR(full.slowness(now + 10s), 1, 0.01);
}

}  // namespace
}  // namespace tidewright::sim
