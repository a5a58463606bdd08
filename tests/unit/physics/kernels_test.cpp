// The kernels and the batch's visits, against the scalar definition, on grids that nobody chose.
#include <cmath>
#include <random>

#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

// Any mix of even, uneven and periodic axes, with winds that cross cells and press on the walls. Particles
// set out at many times, so the lanes of a batch are due for records at different steps.
Case random_case(unsigned seed) {
  std::mt19937 engine(seed);
  const auto one_in = [&](unsigned count) { return engine() % count == 0; };
  const auto axis = [&](double first, double length, bool is_periodic) {
    const int points = 5 + static_cast<int>(engine() % 20);
    const double spacing = length / (is_periodic ? points : points - 1);
    field::Axis made = even_axis(first, spacing, points, is_periodic ? length : 0);
    for (int i = one_in(2) ? 1 : points; i + 1 < points; ++i)
      made.points[i] += spacing * (engine() % 90) / 100;
    return made;
  };
  const bool on_sphere = one_in(2), has_gap = one_in(3), has_ground = seed % 3 == 0;
  const double speed = (on_sphere ? 20 : 2e-4) * (one_in(2) ? 1 : 12);
  const field::Axis x = one_in(2) ? axis(0, 360, true) : axis(120, 150, false);
  const field::Axis y = axis(-84, 168, !on_sphere && one_in(2)), z = axis(10'000, 80'000, false);
  Case test = gridded({x, y, z}, {0, 20'000, 43'200, 90'000}, {0, 1800, 40, 7}, [=](const Vec& p, double t) {
    const bool is_gap = has_gap && p[1] > 10 && p[1] < 50 && p[2] > 70'000 && t > 0;
    return std::array<double, 4>{is_gap ? NAN : speed * std::sin(p[1] / 20 + t / 3e4 + p[2] / 4e4),
                                 speed * std::cos(p[0] / 19), 1.5 * std::sin(p[0] / 30 + p[1] / 10),
                                 90'000 + 9000 * std::sin(p[0] / 17) * std::cos(p[1] / 11) + t / 100};
  });
  job::Job& job = test.job();
  job.field.radius = on_sphere ? 6.4e6 : 0;
  job.field.wind_components = one_in(4) ? 2 : 3;
  job.physics.builtin = std::array{"rk4", "rk4", "midpoint", "euler"}[engine() % 4];
  if (has_ground) {
    job.field.variables[3].on_surface = true;
    job.field.vertical = {.pascals_per_unit = 1, .surface_pressure = 3};
    for (const double level : seed % 9 == 0 ? std::vector<double>() : z.points) {
      job.field.vertical.b.push_back(level * level / 1e10);
      job.field.vertical.ap.push_back(level - job.field.vertical.b.back() * 101'325);
    }
  }
  std::vector<Vec> starts(400);
  for (Vec& start : starts)
    start = {125 + engine() % 5000 / 100.0, engine() % 16'000 / 100.0 - 80, 11'000.0 + engine() % 69'000};
  test.start_at(starts);
  for (job::Seed& each : test.submission.seeds) each.release = seed % 2 == 0 && one_in(3) ? engine() % 41 : 0;
  return test;
}

TEST(Bits, OnRandomGrids) {
  for (unsigned seed = 0; seed < 36; ++seed) {
    SCOPED_TRACE(seed);
    const Case test = random_case(seed);
    EXPECT_GT(trace(test).steps, 2000U);
    expect_same_bits_however_traced(test);
  }
}

// A float cannot count the floats of such a brick.
TEST(Bits, AtTheEndOfAHugeBrick) {
  Case test = gridded({even_axis(0, 1, 301), even_axis(0, 1, 201), even_axis(0, 1, 101)}, {0, 10},
                      {0, 1, 10, 5}, [](const Vec& p, double t) {
                        return std::array<double, 4>{p[1] / 300, p[0] / 500, t / 50, 0};
                      });
  test.job().plan.bricks = {{1000, 1000, 1000}, {0, 0, 0}};
  test.job().seeding.count = 100;
  test.job().seeding.region[2] = {95, 99};
  const Outcome outcome = trace(test);
  test.pace = Pace::plain;
  EXPECT_TRUE(outcome == trace(test));
}

}  // namespace
}  // namespace tidewright::physics::test
