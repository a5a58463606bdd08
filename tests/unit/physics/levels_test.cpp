// Hybrid levels, the ground, and what happens at the top and bottom.
#include <cmath>

#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

using field::Boundary;
using job::Ending;

const std::vector<double> ap = {1000, 9000, 16000, 14000, 8000, 2000, 0};
const std::vector<double> b = {0.01, 0.05, 0.2, 0.45, 0.7, 0.9, 0.99};

// The formula's z is then a level's pressure over the standard surface, and its fourth value is the ground.
Case with_ground(Case test, bool hybrid) {
  field::Description& field = test.job().field;
  field.variables[3].on_surface = true;
  field.vertical = {.pascals_per_unit = 1, .surface_pressure = 3};
  if (hybrid) {
    field.vertical.ap = ap;
    field.vertical.b = b;
  }
  return test;
}

field::Axis nominal_levels() {
  field::Axis axis;
  for (std::size_t k = 0; k < ap.size(); ++k) axis.points.push_back(ap[k] + b[k] * 101'325);
  return axis;
}

double level_of(double nominal, double ground) {
  const std::vector<double> points = nominal_levels().points;
  const auto k = std::ranges::find(points, nominal) - points.begin();
  return ap[k] + b[k] * ground;
}

Case on_a_slope(Formula formula, bool hybrid) {
  return with_ground(gridded({even_axis(0, 1, 21), even_axis(0, 1, 5), nominal_levels()}, {0, 10},
                             {0, 1, 10, 1}, std::move(formula)),
                     hybrid);
}

double slope(const Vec& p, double time) { return 100'000 - 1500 * p[0] + 100 * time; }

Case mountains(bool hybrid, field::Axis latitudes) {
  const auto formula = [](const Vec& p, double t) {
    const bool gap = p[0] > 100 && p[0] < 130 && p[1] > 0 && p[1] < 30 && t > 0;
    const double ground = 85'000 + 18'000 * std::sin(p[0] / 17) * std::cos(p[1] / 11) + t / 100;
    return std::array<double, 4>{60 * std::sin(p[1] / 20 + t / 3e4) + p[2] / 5000, 40 * std::cos(p[0] / 19),
                                 1.5 * std::sin(p[0] / 30 + p[1] / 10), gap ? NAN : ground};
  };
  Case test = with_ground(gridded({even_axis(0, 10, 36, 360), latitudes, nominal_levels()},
                                  {0, 10'800, 20'000, 43'200, 90'000}, {0, 1800, 48, 5}, formula),
                          hybrid);
  test.job().field.radius = 6.4e6;
  test.job().seeding.count = 300;
  test.job().seeding.region[2] = {3000, 66'000};
  return test;
}

// A wind that is linear in the pressure is interpolated exactly, but only if the levels are in their places.
TEST(HybridLevels, FollowTheGround) {
  Case test = on_a_slope(
      [](const Vec& p, double t) {
        return std::array<double, 4>{level_of(p[2], slope(p, t)) / 1e5, 0, 0, slope(p, t)};
      },
      true);
  test.start_at({{3.3, 1, 20'000}, {1.5, 2.5, 55'555}, {4, 2, 80'000}});
  const Outcome outcome = trace(test);
  EXPECT_NEAR(outcome.last(0)[0], 3.3 + 2, 1e-5);
  EXPECT_NEAR(outcome.last(1)[0], 1.5 + 5.5555, 1e-5);
  EXPECT_NEAR(outcome.last(2)[0], 4 + 8, 1e-5);
}

TEST(TheGround, HoldsReflectsOrLetsLeave) {
  for (const bool hybrid : {false, true}) {
    Case test = on_a_slope(
        [](const Vec& p, double t) {
          return std::array<double, 4>{0, 0, p[1] < 2 ? 1000. : -1000., slope(p, t)};
        },
        hybrid);
    test.job().timeline.steps = 2;
    const double top = hybrid ? ap[0] + b[0] * 85'200 : nominal_levels().points[0];
    test.start_at({{10, 0, 83'500}, {10, 4, top + 1700}});
    const auto with = [&](Boundary boundary) {
      test.job().field.vertical.top_and_bottom = boundary;
      return trace(test);
    };
    EXPECT_NEAR(with(Boundary::hold).last(0)[2], 85'200, 0.01);
    EXPECT_NEAR(with(Boundary::hold).last(1)[2], top, 0.01);
    EXPECT_NEAR(with(Boundary::reflect).last(0)[2], 84'900, 0.02);
    EXPECT_NEAR(with(Boundary::reflect).last(1)[2], top + 300, 0.02);
    const Outcome leaving = with(Boundary::leave);
    EXPECT_NEAR(leaving.last(0)[2], 85'500, 0.01);
    for (const job::Track& track : leaving.tracks) EXPECT_EQ(track.ending, Ending::left_domain);
  }
}

TEST(TheGround, MayBeBelowTheLowestLevelWhoseWindThenHolds) {
  for (const bool hybrid : {false, true}) {
    Case test = on_a_slope(
        [](const Vec& p, double) {
          return std::array<double, 4>{p[2] / 1e5, 0, 0, 104'000};
        },
        hybrid);
    test.start_at({{1, 1, 103'900}});
    const std::vector<double> end = trace(test).last(0);
    EXPECT_NEAR(end[0], 1 + nominal_levels().points.back() / 1e4, 1e-5);
    EXPECT_EQ(end[2], 103'900);
  }
}

TEST(TheGround, ExplainsFillValuesUnderItAndNoOthers) {
  Case test = on_a_slope(
      [](const Vec& p, double) {
        const bool fill = p[2] > slope(p, 0) || (p[1] == 4 && p[2] > 70'000);
        return std::array<double, 4>{fill ? NAN : 1, 0, 0, slope(p, 0)};
      },
      false);
  test.start_at({{5, 1.5, 92'000}, {5, 3.5, 92'000}});
  const Outcome outcome = trace(test);
  EXPECT_EQ(outcome.tracks[0].ending, Ending::reached_end);
  EXPECT_NEAR(outcome.last(0)[0], 15, 1e-9);
  EXPECT_NEAR(outcome.last(0)[2], 77'500, 0.01);
  EXPECT_EQ(outcome.tracks[1].ending, Ending::missing_data);
  expect_same_bits_however_traced(test);
}

TEST(HybridLevels, ThatWouldCrossAreMissingData) {
  Case test = on_a_slope([](const Vec&, double) { return std::array<double, 4>{1, 0, 0, 20'000}; }, true);
  test.start_at({{1, 1, 10'000}, {2, 1, 10'000}});
  for (const job::Track& track : trace(test).tracks) EXPECT_EQ(track.ending, Ending::missing_data);
}

TEST(Reflection, FoldsAJumpOfAnyLength) {
  const auto reflected = [](double z) { return field::confined(z, {10, 20}, Boundary::reflect); };
  EXPECT_EQ(reflected(23), 17);
  EXPECT_EQ(reflected(8), 12);
  EXPECT_EQ(reflected(33), 13);
  EXPECT_EQ(reflected(-24), 16);
  Case test = gridded({even_axis(0, 1, 5), even_axis(0, 1, 5), even_axis(0, 1, 5)}, {0, 10}, {0, 1, 1, 1},
                      [](const Vec&, double) {
                        return std::array<double, 4>{0, 0, -1, 0};
                      });
  test.job().field.vertical.top_and_bottom = Boundary::reflect;
  test.start_at({{1, 1, 0.25}});
  EXPECT_EQ(trace(test).last(0)[2], 0.75);
}

TEST(Bits, OverMountains) {
  for (const bool hybrid : {true, false}) {
    Case test = mountains(hybrid, even_axis(-85, 10, 18));
    test.job().field.vertical.top_and_bottom = hybrid ? Boundary::reflect : Boundary::leave;
    const Outcome outcome = trace(test);
    EXPECT_GT(std::ranges::count(outcome.tracks, Ending::missing_data, &job::Track::ending), 2);
    expect_same_bits_however_traced(test);
    test.job().field.vertical.top_and_bottom = Boundary::hold;
    test.job().field.wind_components = 2;
    expect_same_bits_however_traced(test);
  }
}

TEST(Bits, OfScalarsOnHybridLevels) {
  Case test = mountains(true, field::Axis{{-90, -80, -61, -40, -15, 15, 40, 61, 80, 90}});
  test.job().field.wind_components = 2;
  test.use_physics(R"(
    struct State { double sum; };
    void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
      p.state.sum += field.scalar("w", p.position, p.time) + field.scalar("t", p.position, p.time) / 1e5;
      tw::rk4(p, field, dt);
      p.position[2] += 5000 * random.normal();
      p.state.sum += field.wind(p.position, p.time)[0] + field.scalar("v", p.position, p.time + dt);
      p.state.sum += field.at("t", 3, 4, 5, 1) / 1e5;
    }
    void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
      out.position(p);
      out("sum", p.state.sum);
      out("w", field.scalar("w", p.position, p.time));
      out("ground", field.scalar("t", p.position, p.time));
    })");
  expect_same_bits_however_traced(test);
}

}  // namespace
}  // namespace tidewright::physics::test
