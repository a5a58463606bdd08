#include "dataset/formula/flows.hpp"

#include <gtest/gtest.h>

#include "../bench/yardstick/flows.hpp"
#include "unit/field/grid_points.hpp"

namespace tidewright::dataset {
namespace {

using field::Box, field::BrickKey, field::Bricks, field::Description, field::Flow, field::Index, field::Vec;

void expect_formula(Flow flow, yardstick::Vec (*formula)(yardstick::Vec, double, double)) {
  Description field = describe_flow(flow, {30, 27, 26});
  for (double time = 0; time < 30; time += 1.7) field.times.push_back(time);
  const Bricks bricks(field, {{16, 16, 16}, {2, 1, 3}});
  std::vector<float> values(bricks.floats_max());
  Vec fastest{};
  for (std::uint32_t n = 0; n < field.times.size() * bricks.count(); ++n) {
    const BrickKey key{n % 5, n / bricks.count(), n % bricks.count()};
    generate_brick(bricks, key, values.data());
    const Box box = bricks.box(key.brick);
    for (std::size_t point = 0; point < box.points(); ++point) {
      const Vec position = field::test::position_of(field, box, point);
      const Vec exact = formula(position, field.times[key.snapshot], yardstick::phase_of(key.member));
      for (std::uint32_t c = 0; c < field.wind_components; ++c) {
        ASSERT_NEAR(values[point * field.wind_components + c], exact[c], 6.1e-8 * std::abs(exact[c]) + 1e-14);
        fastest[c] = std::max(fastest[c], std::abs(exact[c]) * bricks.ruler(c).scale);
      }
    }
  }
  for (int a = 0; a < 3; ++a) {
    EXPECT_LE(fastest[a], field.speed_max[a] * (1 + 1e-12));
    EXPECT_GE(fastest[a], field.speed_max[a] * 0.8);
  }
}

TEST(Flows, AreTheYardsticksRoundedToFloats) {
  expect_formula(Flow::double_gyre, yardstick::double_gyre);
  expect_formula(Flow::jet, yardstick::jet);
  expect_formula(Flow::vortices, yardstick::vortices);
}

TEST(Bricks, HalosWrapOrEndAtAWall) {
  const Description field = describe_flow(Flow::jet, {20, 20, 20});
  const Bricks bricks(field, {{8, 8, 32}, {2, 2, 2}});
  EXPECT_EQ(bricks.counts(), (Index{3, 3, 1}));
  EXPECT_EQ(bricks.box(0).first, (Index{-2, 0, 0}));
  EXPECT_EQ(bricks.box(0).size, (Index{13, 11, 21}));
  EXPECT_EQ(bricks.box(8).size, (Index{9, 7, 21}));
  EXPECT_EQ(bricks.containing({-0.01, 7, 0.5}), 8u);
  EXPECT_EQ(bricks.containing({1e9 + 0.5, -7, 0.5}), 1u);
  for (const double wild : {NAN, INFINITY, -INFINITY})
    EXPECT_LT(bricks.containing({wild, wild, wild}), bricks.count());
}

}  // namespace
}  // namespace tidewright::dataset
