#include "placement/crowds.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tidewright::placement {
namespace {

constexpr field::BrickIndex bricks = 4096;
constexpr int per_leg = 12288;

// Half of a leg's particles are anywhere, and half in `crowded` bricks from `first` on.
void release_leg(Crowds& crowds, std::mt19937& random, field::BrickIndex first, field::BrickIndex crowded) {
  for (int particle = 0; particle < per_leg; particle += 2) {
    crowds.count(random() % bricks);
    crowds.count(first + random() % crowded);
  }
  crowds.review();
}

TEST(Crowds, ChanceMakesNoneInAnEvenFlow) {
  Crowds crowds(bricks, per_leg);
  std::mt19937 random(1);
  for (int leg = 0; leg < 10; ++leg) {
    release_leg(crowds, random, 0, bricks);
    for (field::BrickIndex brick = 0; brick < bricks; ++brick) ASSERT_FALSE(crowds.is_crowded(brick));
  }
}

TEST(Crowds, AreFoundAtOnceAndForgottenWhenTheyMove) {
  Crowds crowds(bricks, per_leg);
  std::mt19937 random(1);
  const auto crowded_from = [&](field::BrickIndex first) {
    int crowded = 0;
    for (field::BrickIndex brick = first; brick < first + 100; ++brick) crowded += crowds.is_crowded(brick);
    return crowded;
  };
  release_leg(crowds, random, 0, 100);
  EXPECT_EQ(crowded_from(0), 100);
  EXPECT_LT(crowded_from(2000), 20);
  for (int leg = 0; leg < 10; ++leg) release_leg(crowds, random, 2000, 100);
  EXPECT_LT(crowded_from(0), 20);
  EXPECT_EQ(crowded_from(2000), 100);
}

}  // namespace
}  // namespace tidewright::placement
