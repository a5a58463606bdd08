// Against paths that are known, and against the yardstick.
#include <cmath>
#include <numbers>

#include "../bench/yardstick/grid.hpp"
#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

constexpr double degree = std::numbers::pi / 180, radius = 6'371'229, hour = 3600;

TEST(Accuracy, AgreesWithTheYardstick) {
  const auto compare = [](const std::string& name, yardstick::Flow flow,
                          std::array<yardstick::Axis, 3> axes) {
    const Outcome outcome = trace(synthetic(name, {"time.end=2", "time.step=0.00125", "particles.count=64"}));
    yardstick::Grid grid(flow, axes);
    yardstick::Batch expected;
    for (int a = 0; a < 3; ++a) {
      for (int id = 0; id < 64; ++id) expected[a][id] = yardstick::seed_fraction(5, id, a) * grid.length(a);
    }
    const int member = 2;
    grid.load_next(0, yardstick::phase_of(member));
    for (int step = 0; step < 1600; ++step) {
      if (step % 200 == 0) grid.load_next((step / 200 + 1) * 0.25, yardstick::phase_of(member));
      grid.rk4(expected, step % 200);
    }
    for (int a = 0; a < 3; ++a) {
      for (int id = 0; id < 64; ++id)
        EXPECT_NEAR(outcome.last(member * 64 + id)[a], expected[a][id], 1e-4) << name;
    }
  };
  compare("double-gyre", yardstick::double_gyre, {{{40, 2, false}, {20, 1, false}, {0, 0, false}}});
  compare("jet", yardstick::jet, {{{24, 1, true}, {20, 1, false}, {18, 1, false}}});
  compare("vortices", yardstick::vortices, {{{24, 1, true}, {20, 1, true}, {18, 1, true}}});
}

// A rotation is linear, so interpolation adds nothing to the scheme's own error.
TEST(Accuracy, EachSchemeHasItsOrder) {
  const auto error = [](const std::string& scheme, Step steps) {
    Case test = gridded({even_axis(-4, 0.5, 17), even_axis(-4, 0.5, 17), even_axis(0, 1, 2)}, {0, 2},
                        {0, 2.0 / steps, steps, steps}, [](const Vec& p, double t) {
                          return std::array<double, 4>{-p[1] * (1 + t), p[0] * (1 + t)};
                        });
    test.job().physics.builtin = scheme;
    test.start_at({{1, 0, 0.5}});
    const std::vector<double> end = trace(test).last(0);
    return std::hypot(end[0] - std::cos(4), end[1] - std::sin(4));
  };
  EXPECT_NEAR(std::log2(error("rk4", 20) / error("rk4", 40)), 4, 0.1);
  EXPECT_NEAR(std::log2(error("midpoint", 100) / error("midpoint", 200)), 2, 0.1);
  EXPECT_NEAR(std::log2(error("euler", 400) / error("euler", 800)), 1, 0.1);
}

TEST(Accuracy, InterpolationIsLinearOnUnevenAxesAndTimes) {
  const auto linear = [](const Vec& p, double t) { return 2 * p[0] - 3 * p[1] + 0.5 * p[2] + 0.25 * t; };
  Case test =
      gridded({field::Axis{{0, 1, 1.5, 4, 9}}, even_axis(-1, 1, 12), field::Axis{{1, 2, 5, 10, 20, 50}}},
              {0, 1, 7, 8.5, 20}, {0, 2, 10, 1}, [&](const Vec& p, double t) {
                return std::array<double, 4>{0, 0, 0, linear(p, t)};
              });
  test.use_physics(R"(
    void step(tw::Particle<>&, const tw::Field&, double, tw::Random&) const {}
    void record(const tw::Particle<>& p, const tw::Field& field, tw::Recorder& out) const {
      out.position(p);
      out("t", field.scalar("t", p.position, p.time));
      out("beyond", field.scalar("t", {p.position[0], 1e9, -1e9}, 1e9));
    })");
  const Outcome outcome = trace(test);
  for (int id = 0; id < 100; ++id) {
    for (int record = 0; record <= 10; ++record) {
      const std::vector<double> row = outcome.row(id, record);
      EXPECT_NEAR(row[3], linear({row[0], row[1], row[2]}, 2 * record), 2e-5);
      EXPECT_NEAR(row[4], linear({row[0], 10, 1}, 20), 2e-5);
    }
  }
}

TEST(Accuracy, AStepMayStraddleSeveralSnapshots) {
  Case test =
      gridded({even_axis(0, 10, 30), even_axis(0, 1, 2), even_axis(0, 1, 2)}, {0, 1, 2, 3, 4, 7, 8, 12},
              {0, 4, 2, 1}, [](const Vec&, double t) { return std::array<double, 4>{t * t}; });
  test.start_at({{0, 0, 0}});
  // By Simpson's rule. The wind at 6 lies between the snapshots at 4 and 7.
  EXPECT_NEAR(trace(test).last(0)[0], 4. / 6 * (0 + 4 * 4 + 16) + 4. / 6 * (16 + 4 * 38 + 64), 1e-4);
}

// Once round in 12 days, about an axis on the equator, so that the flow crosses both poles.
constexpr double turn_rate = 2 * std::numbers::pi / (12 * 24 * hour);

Case solid_rotation(field::Axis longitudes, field::Axis latitudes, job::Timeline timeline) {
  Case test = gridded(
      {longitudes, latitudes, field::Axis{{100, 300, 850}}}, {0, 1e7}, timeline, [](const Vec& p, double) {
        const double lon = p[0] * degree, lat = p[1] * degree, speed = turn_rate * radius;
        return std::array<double, 4>{speed * std::sin(lat) * std::cos(lon), -speed * std::sin(lon)};
      });
  test.job().field.radius = radius;
  test.job().plan.bricks.cells = {45, 45, 2};
  return test;
}

Vec unit_vector(double lon, double lat) {
  return {std::cos(lat * degree) * std::cos(lon * degree), std::cos(lat * degree) * std::sin(lon * degree),
          std::sin(lat * degree)};
}

double metres_between(const Vec& a, const Vec& b) {
  return radius * std::hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]);
}

TEST(Sphere, SolidRotationCrossesThePolesWithinTenMetresAnHour) {
  const std::vector<Vec> starts = {{-90, 80, 500},   {-89.9, 85, 500},  {-80, 70, 500},
                                   {0, 90, 500},     {90, -75, 500},    {33, -90, 500},
                                   {179.9, 60, 500}, {-180, 89.7, 500}, {-170, -45, 500}};
  const std::pair<field::Axis, field::Axis> grids[] = {
      {even_axis(0, 1, 360, 360), even_axis(-90, 1, 181)},
      {even_axis(-179.5, 1, 360, 360), even_axis(-89.5, 1, 180)},  // no row at the poles
      {even_axis(-180, 1, 361), even_axis(-90, 1, 181)}};          // the date line twice
  for (const auto& [longitudes, latitudes] : grids) {
    Case test = solid_rotation(longitudes, latitudes, {0, 600, 6 * 48, 6});
    test.start_at(starts);
    const Outcome outcome = trace(test);
    for (std::size_t id = 0; id < starts.size(); ++id) {
      const Vec from = unit_vector(starts[id][0], starts[id][1]);
      ASSERT_EQ(outcome.tracks[id].ending, job::Ending::reached_end);
      for (int hours = 1; hours <= 48; ++hours) {
        const double c = std::cos(turn_rate * hours * hour), s = std::sin(turn_rate * hours * hour);
        const std::vector<double> row = outcome.row(id, hours);
        const Vec exact = {from[0], c * from[1] + s * from[2], c * from[2] - s * from[1]};
        ASSERT_LT(metres_between(unit_vector(row[0], row[1]), exact), 10 * hours) << "particle " << id;
        ASSERT_TRUE(row[0] >= -180 && row[0] < 180 && std::abs(row[1]) <= 90);
      }
    }
  }
}

TEST(Sphere, TracingBackwardReturnsWithinAMetre) {
  Case test = solid_rotation(even_axis(0, 1, 360, 360), even_axis(-90, 1, 181), {0, 180, 960, 960});
  const Outcome there = trace(test);
  std::vector<Vec> ends;
  for (int id = 0; id < 100; ++id) ends.push_back({there.last(id)[0], there.last(id)[1], there.last(id)[2]});
  test.start_at(ends);
  test.job().timeline = {180 * 960, -180, 960, 960};
  const Outcome back = trace(test);
  for (int id = 0; id < 100; ++id) {
    const std::vector<double> start = there.row(id, 0), end = back.last(id);
    EXPECT_LT(metres_between(unit_vector(start[0], start[1]), unit_vector(end[0], end[1])), 1);
  }
}

TEST(Sphere, MovedTakesMetresAndCrossesThePole) {
  Case test = solid_rotation(even_axis(0, 1, 360, 360), even_axis(-90, 1, 181), {0, 1, 1, 1});
  test.use_physics(R"(void step(tw::Particle<>& p, const tw::Field& field, double, tw::Random&) const {
    p.position = field.moved(p.position, {p.id == 0 ? 1000.0 : 0.0, p.id == 0 ? 0.0 : 3000.0, 5}); })");
  const double per_km = 1000 / radius / degree;
  test.start_at({{180 - per_km, 60, 500}, {10, 90 - per_km, 500}});
  const Outcome outcome = trace(test);
  EXPECT_NEAR(outcome.last(0)[0], -180 + per_km, 1e-9);
  EXPECT_NEAR(outcome.last(1)[0], -170, 1e-6);
  EXPECT_NEAR(outcome.last(1)[1], 90 - 2 * per_km, 1e-8);
  EXPECT_EQ(outcome.last(1)[2], 505);
}

}  // namespace
}  // namespace tidewright::physics::test
