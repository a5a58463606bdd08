#include "job/occupancy.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tidewright::job {
namespace {

TEST(Occupancy, KeepsTheGapBetweenTwoWaves) {
  Occupancy occupancy;
  for (const Occupancy::Range range : {Occupancy::Range{40, 49}, {0, 9}, {50, 59}, {10, 19}})
    occupancy.add(3, range);
  EXPECT_FALSE(occupancy.overlaps(3, {20, 39}));
  EXPECT_TRUE(occupancy.overlaps(3, {19, 20}));
  EXPECT_TRUE(occupancy.overlaps(3, {39, 40}));
  EXPECT_FALSE(occupancy.overlaps(2, {0, 100}));
  EXPECT_EQ(occupancy.frontier(), (Frontier{{3, 0}}));
}

TEST(Occupancy, NeverForgetsAStepHoweverManyRangesItIsGiven) {
  std::mt19937 random(1);
  Occupancy one, all;
  std::set<Step> steps;
  for (int i = 0; i < 200; ++i) {
    const Step first = random() % 10'000, last = first + random() % 20;
    one.add(0, {first, last});
    for (Step step = first; step <= last; ++step) steps.insert(step);
    if (i % 50 == 49) all.add(std::exchange(one, {}));
  }
  for (const Step step : steps) ASSERT_TRUE(all.overlaps(0, {step, step})) << step;
  EXPECT_EQ(all.frontier().at(0), *steps.begin());
}

}  // namespace
}  // namespace tidewright::job
