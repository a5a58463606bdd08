// Heights, the air, and the mixing that rests on them.
#include <cmath>

#include "field/altitudes.hpp"
#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

using field::Boundary;
using job::Ending;

enum class Kind { pressure, hybrid, hybrid_from_zero };
constexpr std::array kinds = {Kind::pressure, Kind::hybrid, Kind::hybrid_from_zero};
using Profile = std::function<double(const Vec& position, double time, double ground)>;  // z is a pressure

double hills(const Vec& p, double time) {
  return 88'000 + 14'000 * std::sin(p[0] * M_PI / 60) * std::cos(p[1] / 11) + time / 100;
}

// A globe with a flat wind. The third variable is the temperature, and the fourth the ground.
Case globe(Kind kind, const Profile& temperature,
           const std::function<double(const Vec&, double)>& ground = hills,
           field::Axis latitudes = even_axis(-85, 10, 18)) {
  std::vector<double> ap = {1000, 9000, 16000, 14000, 8000, 2000, 500, 0};
  std::vector<double> b = {0.01, 0.05, 0.2, 0.45, 0.7, 0.9, 0.96, 0.99};
  if (kind == Kind::hybrid_from_zero) ap[0] = b[0] = 0;
  field::Axis levels;
  for (std::size_t k = 0; k < ap.size(); ++k) levels.points.push_back(ap[k] + b[k] * 101'325);
  const auto formula = [=](Vec p, double t) {
    const double here = ground(p, t);
    const auto k = std::ranges::find(levels.points, p[2]) - levels.points.begin();
    if (kind != Kind::pressure) p[2] = ap[k] + b[k] * here;
    return std::array<double, 4>{60 * std::sin(p[1] / 20 + t / 3e4), 40 * std::cos(p[0] / 19),
                                 temperature(p, t, here), here};
  };
  Case test = gridded({even_axis(0, 10, 36, 360), std::move(latitudes), levels}, {0, 10'800, 20'000, 43'200},
                      {0, 1800, 24, 5}, formula);
  field::Description& field = test.job().field;
  field.radius = 6.4e6;
  field.wind_components = 2;
  field.variables[3].on_surface = true;
  field.vertical = {
      .top_and_bottom = Boundary::reflect, .pascals_per_unit = 1, .surface_pressure = 3, .temperature = 2};
  if (kind != Kind::pressure) field.vertical.ap = ap, field.vertical.b = b;
  test.job().seeding.count = 300;
  test.job().seeding.region = {{{0, 360}, {-90, 90}, {3000, 101'000}}};
  return test;
}

double weather(const Vec& p, double time, double) {
  return 210 + p[2] / 1300 + 9 * std::sin(p[0] * M_PI / 45 + time / 9000) + p[1] / 9;
}

constexpr const char* asking = R"(
  void step(tw::Particle<>& p, const tw::Field& field, double dt, tw::Random&) const { tw::rk4(p, field, dt); }
  void record(const tw::Particle<>& p, const tw::Field& field, tw::Recorder& out) const {
    const double height = field.height(p.position, p.time), ground = field.surface_pressure(p.position, p.time);
    out.position(p);
    out("height", height);
    out("ground", ground);
    out("back", field.z_at_height(p.position, p.time, height));
    out("of_ground", field.height({p.position[0], p.position[1], ground}, p.time));
  })";

// The temperature is linear in the logarithm of the pressure, and constant beyond the levels.
TEST(Heights, FollowTheHypsometricEquation) {
  const auto temperature = [](double z) { return 290 + 30 * std::log(z / 1e5); };
  for (const Kind kind : {Kind::pressure, Kind::hybrid}) {
    Case test = globe(
        kind, [&](const Vec& p, double, double) { return temperature(p[2]); },
        [](const Vec&, double) { return 93'000; });
    test.use_physics(asking);
    test.job().seeding.region[2] = {3000, 92'000};
    const double lowest = kind == Kind::hybrid ? 0.99 * 93'000 : 93'000;
    const Outcome outcome = trace(test);
    for (std::size_t i = 0; i < outcome.tracks.size(); ++i) {
      const std::vector<double> row = outcome.last(i);
      const double kelvins = temperature(lowest) * std::log(93'000 / lowest) +
                             (temperature(lowest) + temperature(row[2])) / 2 * std::log(lowest / row[2]);
      EXPECT_NEAR(row[3], field::metres_per_kelvin * kelvins, 0.01);
    }
  }
}

TEST(Heights, AreZeroAtTheGroundAndLeadBackToZ) {
  for (const Kind kind : kinds) {
    Case test = globe(kind, weather);
    test.use_physics(asking);
    const Outcome outcome = trace(test);
    for (std::size_t i = 0; i < outcome.tracks.size(); ++i) {
      const std::vector<double> row = outcome.last(i);
      EXPECT_GE(row[3], 0);
      EXPECT_NEAR(row[5] / row[2], 1, 1e-12);
      EXPECT_EQ(row[6], 0);
    }
  }
}

// Every instruction set walks a different number of lanes together, through stable, neutral and unstable air.
TEST(Bits, OfTurbulenceSettlingAndDeposition) {
  for (const double heat : {-30.0, 0.0, 200.0}) {
    Case test = globe(heat > 0 ? Kind::pressure : Kind::hybrid, weather);
    test.job().seeding.region[2] = {60'000, 101'000};
    test.job().physics.builtin = "atmosphere";
    test.job().physics.parameters = {{"boundary_layer_height", 2500.0},
                                     {"stress_x", 0.2},
                                     {"stress_y", 0.1},
                                     {"heat_flux", heat},
                                     {"density", 2500.0},
                                     {"diameter", 2e-5},
                                     {"rain", 0.5},
                                     {"rain_top", 3000.0},
                                     {"washout", std::vector{5e-5, 0.8}}};
    expect_same_bits_however_traced(test);
  }
}

TEST(Heights, NeedNoTemperatureUnderTheGround) {
  Case test =
      globe(Kind::pressure, [](const Vec& p, double, double ground) { return p[2] > ground ? NAN : 250; });
  test.use_physics(asking);
  const Outcome outcome = trace(test);
  for (std::size_t i = 0; i < outcome.tracks.size(); ++i) {
    const std::vector<double> row = outcome.last(i);
    EXPECT_NEAR(row[3], field::metres_per_kelvin * 250 * std::log(row[4] / row[2]), 0.01);
  }
}

TEST(Heights, AreUnknownAboveAGapButNotBelowIt) {
  for (const double gap : {std::nan(""), -999.0}) {
    Case test = globe(Kind::pressure, [=](const Vec& p, double, double) {
      return p[2] > 30'000 && p[2] < 40'000 ? gap : 250;
    });
    test.use_physics(asking);
    test.start_at({{15, 3, 65'000}, {15, 3, 50'000}, {15, 3, 5000}});
    const Outcome outcome = trace(test);
    EXPECT_GT(outcome.row(0, 0)[3], 0);
    EXPECT_TRUE(std::isnan(outcome.row(1, 0)[3]));
    EXPECT_TRUE(std::isnan(outcome.row(2, 0)[3]));
  }
}

// A node seeds particles that lie anywhere, and cannot fetch the whole wind for that.
TEST(Seeding, OverAGroundReadsOnlySheets) {
  Case test = globe(Kind::hybrid, weather);
  test.job().plan.bricks = {{3, 2, 8}, {0, 0, 0}};
  const field::Bricks bricks(test.job().field, test.job().plan.bricks);
  ASSERT_GT(bricks.sheets()->count(), 1);
  for (field::BrickIndex sheet = 0; sheet < bricks.sheets()->count(); ++sheet)
    EXPECT_LT(bricks.sheets()->start_of(4, bricks.sheets()->box(sheet)), bricks.floats_max());
  const Outcome outcome = trace(test);
  EXPECT_EQ(outcome.bricks_read_to_seed, 0);
  for (std::size_t i = 0; i < outcome.tracks.size(); ++i) {
    const std::vector<double> start = outcome.row(i, 0);
    EXPECT_LT(start[2], hills({start[0], start[1]}, 0) + 2000);  // as interpolated
  }
  test.job().seeding.height = job::Span{0, 500};
  EXPECT_GT(trace(test).bricks_read_to_seed, 0);
}

// With fill values under the ground, and a gap aloft.
double patchy(const Vec& p, double time, double ground) {
  const bool gap = p[0] > 100 && p[0] < 130 && p[1] > 0 && p[1] < 30 && p[2] < 40'000 && time > 0;
  return gap || p[2] > ground ? NAN : weather(p, time, ground);
}

Case mixing(Kind kind, bool has_temperature) {
  Case test = kind == Kind::hybrid
                  ? globe(kind, patchy, hills, field::Axis{{-90, -80, -61, -40, -15, 15, 40, 61, 80, 90}})
                  : globe(kind, patchy);
  if (!has_temperature) test.job().field.vertical.temperature.reset();
  test.job().physics.builtin = "atmosphere";
  test.job().physics.parameters = {{"horizontal_diffusivity", 1e6},   {"vertical_diffusivity", 2.0},
                                   {"boundary_layer_height", 1500.0}, {"mixing_time_s", 4000.0},
                                   {"cape", std::string("w")},        {"cape_min", 260.0},
                                   {"convection_time_s", 9000.0}};
  return test;
}

// `reference` has one particle at a time, and so follows the definitions.
TEST(Bits, OfMixing) {
  for (const Kind kind : kinds) {
    Case test = mixing(kind, true);
    const Outcome outcome = trace(test);
    EXPECT_GT(std::ranges::count(outcome.tracks, Ending::missing_data, &job::Track::ending), 0);
    EXPECT_GT(std::ranges::count(outcome.tracks, Ending::reached_end, &job::Track::ending), 150);
    expect_same_bits_however_traced(test);
  }
  Case test = mixing(Kind::pressure, false);
  expect_same_bits_however_traced(test);
  test.job().field.vertical.top_and_bottom = Boundary::leave;
  expect_same_bits_however_traced(test);
}

// Batches pass over particles that a bound on heights puts above a ceiling. It is tightest in air of one
// temperature, and most at risk where that jumps from level to level.
TEST(Bits, OfMixingJustUnderACeiling) {
  const std::array<Profile, 3> profiles = {
      [](const Vec&, double, double) { return 200; },
      [](const Vec& p, double, double ground) { return p[2] > 0.8 * ground ? 150 : 400; },
      [](const Vec& p, double time, double ground) {
        return p[2] > ground ? NAN : weather(p, time, ground);
      }};
  for (const Kind kind : kinds) {
    for (const Profile& profile : profiles) {
      Case test = globe(kind, profile);
      test.job().seeding.region[2] = {55'000, 101'000};
      test.job().physics.builtin = "atmosphere";
      test.job().physics.parameters = {{"boundary_layer_height", 900.0}, {"vertical_diffusivity", 2.0}};
      expect_same_bits_however_traced(test);
    }
  }
}

TEST(Bits, OfTheAirForOneParticleAndForABatch) {
  const std::string record = R"(
    struct State { double sum; };
    void record(const tw::Particle<State>& p, const tw::Field& field, tw::Recorder& out) const {
      out.position(p);
      out("sum", p.state.sum);
      out("height", field.height(p.position, p.time));
      out("density", field.air_density(p.position, p.time));
    })";
  for (const Kind kind : {Kind::pressure, Kind::hybrid_from_zero}) {
    Case one = globe(kind, patchy), batch = one;
    one.use_physics(record + R"(
      void step(tw::Particle<State>& p, const tw::Field& field, double dt, tw::Random& random) const {
        const double height = field.height(p.position, p.time);
        tw::rk4(p, field, dt);
        const double time = p.time + dt;
        p.state.sum += field.air_temperature(p.position, time);
        p.state.sum += field.air_density(p.position, time);
        p.state.sum += field.surface_pressure(p.position, time) / 1e5;
        const double to = height + 200 * random.normal();
        if (p.id % 3 != 0) p.position[2] = field.z_at_height(p.position, time, to);
      })");
    batch.use_physics(record + R"(
      void step(tw::Batch<State>& b, const tw::Field& field, double dt) const {
        const tw::LaneMask all = ~tw::LaneMask{0};
        tw::LaneMask some = 0;
        tw::Lanes<double> heights, times{}, kelvins, densities, grounds;
        field.height(all, b.position, b.time, heights);
        tw::rk4(b, field, dt);
        for (int i = 0; i < b.size; ++i) times[i] = b.time[i] + dt;
        field.air_temperature(all, b.position, times, kelvins);
        field.air_density(all, b.position, times, densities);
        field.surface_pressure(all, b.position, times, grounds);
        for (int i = 0; i < b.size; ++i) {
          b.state[i].sum = b.state[i].sum + kelvins[i] + densities[i] + grounds[i] / 1e5;
          heights[i] += 200 * b.random(i).normal();
          some |= tw::LaneMask{b.id[i] % 3 != 0} << i;
        }
        field.z_at_height(some, b.position, times, heights, heights);
        for (int i = 0; i < b.size; ++i)
          if (b.id[i] % 3 != 0) b.position[2][i] = heights[i];
      })");
    EXPECT_TRUE(trace(one) == trace(batch));
    expect_same_bits_however_traced(one);
    expect_same_bits_however_traced(batch);
  }
}

}  // namespace
}  // namespace tidewright::physics::test
