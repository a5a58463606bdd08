// Levels that have a height for each point: the kernels against the definition.
#include <cmath>
#include <random>

#include "unit/physics/harness.hpp"

namespace tidewright::physics::test {
namespace {

using job::Ending;

constexpr double top = 12'000;

double terrain(const Vec& p) { return 1200 + 1100 * std::sin(p[0] * M_PI / 30) * std::cos(p[1] / 7); }

// Levels follow the ground, and sway. In the west two of them cross, and in the east one is missing.
double height(const Vec& p, double time) {
  const bool is_north = p[1] > 0 && p[1]<30, is_odd = p[2]> 2500 && p[2] < 3500;
  if (is_north && is_odd && p[0] > 200 && p[0] < 230 && time > 0) return NAN;
  const double crossing = is_north && is_odd && p[0] > 110 && p[0] < 170 ? 2600 * std::sin(time / 9000) : 0;
  return terrain(p) + (top - terrain(p)) * std::pow(p[2] / top, 1.2 + time / 2e5) + crossing;
}

// With two winds, the third variable is a scalar.
Case globe(std::uint32_t winds, field::Heights heights,
           const std::function<double(const Vec&, double)>& third,
           const std::function<double(const Vec&, double)>& fourth) {
  field::Axis rows = even_axis(-85, 5, 35);
  if (winds == 2) rows.points[9] += 2;
  Case test = gridded({even_axis(0, 5, 72, 360), rows, even_axis(0, 1000, 13)}, {0, 10'800, 20'000, 43'200},
                      {0, 1800, 24, 5}, [=](const Vec& p, double t) {
                        return std::array<double, 4>{90 * std::sin(p[1] / 20 + t / 3e4) + p[2] / 300,
                                                     40 * std::cos(p[0] / 19 + p[2] / 4000), third(p, t),
                                                     fourth(p, t)};
                      });
  field::Description& field = test.job().field;
  field.radius = 6.4e6;
  field.wind_components = winds;
  field.vertical = {.top_and_bottom = field::Boundary::reflect, .heights = std::move(heights)};
  std::mt19937_64 random(1);
  const auto between = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  std::vector<Vec> seeds;
  while (seeds.size() < 500) seeds.push_back({between(-180, 180), between(-89, 89), between(2400, 9000)});
  test.start_at(seeds);
  return test;
}

void mix(Case& test) {
  test.job().physics.builtin = "atmosphere";
  test.job().physics.parameters = {{"horizontal_diffusivity", 1e6},
                                   {"vertical_diffusivity", 80.0},
                                   {"boundary_layer_height", 2500.0},
                                   {"mixing_time_s", 4000.0}};
}

void expect_same_bits_beside_gaps(const Case& test) {
  const Outcome outcome = trace(test);
  EXPECT_GT(std::ranges::count(outcome.tracks, Ending::missing_data, &job::Track::ending), 0);
  EXPECT_GT(std::ranges::count(outcome.tracks, Ending::reached_end, &job::Track::ending), 300);
  expect_same_bits_however_traced(test);
}

TEST(Bits, OnStaggeredLevelsWithHeights) {
  const auto w = [](const Vec& p, double t) { return 0.5 * std::sin(p[0] / 9 + p[2] / 2000 + t / 8000); };
  for (const bool are_of_faces : {true, false}) {
    Case test = globe(3, {.terms = {3}, .are_of_faces = are_of_faces}, w, height);
    for (std::uint8_t a = 0; a < 3; ++a) test.job().field.variables[a].on_faces_across = a;
    // Faces come with edges, from which the particles stay away.
    test.job().field.axes[0].period = 0;
    for (auto& seed : test.submission.seeds)
      seed.position = {170 + seed.position[0] / 3, seed.position[1] / 3, seed.position[2]};
    if (are_of_faces) mix(test);
    expect_same_bits_beside_gaps(test);
  }
}

TEST(Bits, OnHeightsThatAreASumAndOfAScalarThere) {
  Case test = globe(
      2, {.terms = {2, 3}, .are_of_faces = true}, [](const Vec& p, double) { return p[2] / 3; },
      [](const Vec& p, double t) { return (height(p, t) - p[2] / 3) * 9.81; });
  test.job().field.variables[3].to_grid_units = 1 / 9.81;
  mix(test);
  test.job().physics.parameters.erase("boundary_layer_height");
  test.job().physics.parameters["boundary_layer"] = std::string("w");
  expect_same_bits_beside_gaps(test);
}

TEST(Bits, OnSteadyHeights) {
  Case test = globe(
      3, {.terms = {3}, .are_of_faces = true}, [](const Vec& p, double) { return 0.5 * std::sin(p[0] / 9); },
      [](const Vec& p, double) { return height(p, 12'000); });
  test.job().field.variables[2].on_faces_across = 2;
  test.job().field.variables[3].steady = true;
  mix(test);
  expect_same_bits_beside_gaps(test);
}

TEST(Bits, OnHeightsThatCrossTheGround) {
  const auto level = [](const Vec& p, double t) {
    return p[2] < terrain(p) - 300 ? NAN : p[2] + 0 * height(p, t) + t / 400 + p[1];
  };
  Case test = globe(2, {.terms = {2}, .terrain = 3, .cross_the_ground = true}, level,
                    [](const Vec& p, double) { return terrain(p); });
  test.job().field.variables[3].on_surface = true;
  mix(test);
  expect_same_bits_beside_gaps(test);
}

}  // namespace
}  // namespace tidewright::physics::test
