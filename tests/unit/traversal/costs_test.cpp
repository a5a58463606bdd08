#include "traversal/costs.hpp"

#include <gtest/gtest.h>

namespace tidewright::traversal {
namespace {

void visit(Costs& costs, field::BrickIndex brick, double particles, double step_ns) {
  costs.note_visit(0, brick, particles, 20 * particles, 20 * particles * step_ns);
}

TEST(Costs, CostlyPhysicsInOneBrickLeavesTheUsualCostAlone) {
  Costs costs;
  for (int window = 0; window < 3; ++window) {
    for (field::BrickIndex brick = 1; brick < 5; ++brick) visit(costs, brick, 3000, 60);
    for (int part = 0; part < 100; ++part) visit(costs, 0, 30, 4000);
  }
  EXPECT_NEAR(costs.usual_step_ns(0), 60, 1);
  EXPECT_NEAR(costs.proven_step_ns(0, 0), 4000, 100);
  EXPECT_NEAR(costs.proven_step_ns(0, 1), 60, 1);
  EXPECT_TRUE(costs.is_busy_with_costly_bricks());
}

TEST(Costs, NeitherStragglersNorOneStallMakeABrickCostly) {
  Costs costs;
  for (int window = 0; window < 50; ++window) {
    visit(costs, 0, 3000, 20);
    visit(costs, 1, 1, 2000);
  }
  visit(costs, 2, 3000, 1000);
  EXPECT_EQ(costs.proven_step_ns(0, 1), costs.usual_step_ns(0));
  EXPECT_EQ(costs.proven_step_ns(0, 2), costs.usual_step_ns(0));
  EXPECT_FALSE(costs.is_busy_with_costly_bricks());
}

TEST(Costs, PhysicsThatIsCostlyEverywhereIsUsual) {
  Costs costs;
  for (int part = 0; part < 100; ++part) visit(costs, part % 4, 30, 4000);
  EXPECT_NEAR(costs.usual_step_ns(0), 4000, 1);
  EXPECT_FALSE(costs.is_busy_with_costly_bricks());
}

}  // namespace
}  // namespace tidewright::traversal
