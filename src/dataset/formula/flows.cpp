#include "dataset/formula/flows.hpp"

#include <cmath>
#include <cstring>

#include "field/maths.hpp"

namespace tidewright::dataset {
namespace {

using field::Axis, field::Box, field::BrickKey, field::Bricks, field::Description, field::Flow, field::Index,
    field::Vec;
namespace maths = field::maths;

using maths::cos;
using maths::pi;
using maths::sin;

// Each flow works out what depends on x alone once for a brick, and then takes eight points of a
// row at a time. Only the width of the instructions depends on the processor.
constexpr int width = 8;
using Doubles = double __attribute__((vector_size(8 * width)));
using Floats = float __attribute__((vector_size(4 * width)));
#ifdef __clang__  // which only lints and fuzzes, and cannot combine the two
#define FOR_EACH_PROCESSOR
#else
#define FOR_EACH_PROCESSOR [[gnu::target_clones("avx512f", "avx2", "default"), gnu::flatten]]
#endif

// What depends on x alone, for eight points.
struct alignas(64) Terms {
  Doubles first, second, third;
};

struct Patch {
  std::array<std::vector<double>, 3> coordinates;
  double time, phase;

  std::size_t row_points() const { return coordinates[0].size(); }
  std::vector<Terms> terms(auto of_x) const {
    std::vector<Terms> terms((row_points() + width - 1) / width);
    for (std::size_t i = 0; i < row_points(); ++i) {
      const Vec values = of_x(coordinates[0][i]);
      terms[i / width].first[i % width] = values[0];
      terms[i / width].second[i % width] = values[1];
      terms[i / width].third[i % width] = values[2];
    }
    return terms;
  }
};

// The last eight of a row may run over into the next row, or into the slack after the last.
void put(float* to, const Doubles& u_wide, const Doubles& v_wide) {
  const Floats u = __builtin_convertvector(u_wide, Floats), v = __builtin_convertvector(v_wide, Floats);
  const Floats first = __builtin_shufflevector(u, v, 0, 8, 1, 9, 2, 10, 3, 11);
  const Floats second = __builtin_shufflevector(u, v, 4, 12, 5, 13, 6, 14, 7, 15);
  std::memcpy(to, &first, sizeof first);
  std::memcpy(to + width, &second, sizeof second);
}

void put(float* to, const Doubles& u_wide, const Doubles& v_wide, const Doubles& w_wide) {
  const Floats u = __builtin_convertvector(u_wide, Floats), v = __builtin_convertvector(v_wide, Floats);
  const Floats w = __builtin_convertvector(w_wide, Floats);
  Floats first = __builtin_shufflevector(u, v, 0, 8, -1, 1, 9, -1, 2, 10);
  Floats second = __builtin_shufflevector(u, v, -1, 3, 11, -1, 4, 12, -1, 5);
  Floats third = __builtin_shufflevector(u, v, 13, -1, 6, 14, -1, 7, 15, -1);
  first = __builtin_shufflevector(first, w, 0, 1, 8, 3, 4, 9, 6, 7);
  second = __builtin_shufflevector(second, w, 10, 1, 2, 11, 4, 5, 12, 7);
  third = __builtin_shufflevector(third, w, 0, 13, 2, 3, 14, 5, 6, 15);
  std::memcpy(to, &first, sizeof first);
  std::memcpy(to + width, &second, sizeof second);
  std::memcpy(to + 2 * width, &third, sizeof third);
}

FOR_EACH_PROCESSOR void double_gyre(const Patch& patch, float* values) {
  const double a = 0.25 * sin(2 * pi * patch.time / 10 + patch.phase), b = 1 - 2 * a;
  const std::vector<Terms> row = patch.terms([&](double x) {
    const double f = a * x * x + b * x;
    return Vec{-0.1 * pi * sin(pi * f), 0.1 * pi * cos(pi * f), 2 * a * x + b};
  });
  for (const double y : patch.coordinates[1]) {
    const double sin_y = sin(pi * y), cos_y = cos(pi * y);
    float* to = values;
    for (const auto& [of_u, of_v, slope] : row) {
      put(to, of_u * cos_y, of_v * sin_y * slope);
      to += 2 * width;
    }
    values += 2 * patch.row_points();
  }
}

FOR_EACH_PROCESSOR void vortices(const Patch& patch, float* values) {
  const double a = std::sqrt(3.0) + 0.5 * sin(2 * pi * patch.time / 10 + patch.phase), b = std::sqrt(2.0);
  const std::vector<Terms> row = patch.terms([&](double x) {
    return Vec{b * sin(2 * pi * x), b * cos(2 * pi * x)};
  });
  std::vector<std::array<double, 2>> of_y;
  for (const double y : patch.coordinates[1]) of_y.push_back({sin(2 * pi * y), cos(2 * pi * y)});
  for (const double z : patch.coordinates[2]) {
    const double a_sin_z = a * sin(2 * pi * z), a_cos_z = a * cos(2 * pi * z);
    for (const auto [sin_y, cos_y] : of_y) {
      const Doubles u = Doubles{} + (a_sin_z + cos_y);
      float* to = values;
      for (const Terms& of_x : row) {
        put(to, u, of_x.first + a_cos_z, sin_y + of_x.second);
        to += 3 * width;
      }
      values += 3 * patch.row_points();
    }
  }
}

FOR_EACH_PROCESSOR void jet(const Patch& patch, float* values) {
  const double drift = 2 * pi * patch.time / 30 + patch.phase;
  const double sin_drift = sin(drift), cos_drift = cos(drift);
  const std::vector<Terms> row = patch.terms([&](double x) {
    const double wave = 2 * pi * (2 * x - 0.1 * patch.time) + patch.phase;
    return Vec{0.5 + 0.2 * sin_drift + 0.04 * sin(wave), cos(wave)};
  });
  const double axis_z = 0.55 + 0.1 * cos_drift, spin = 6;
  const double drift_y = 0.2 * (2 * pi / 30) * cos_drift, follow_z = -0.1 * (2 * pi / 30) * sin_drift;
  for (const double z : patch.coordinates[2]) {
    const double dz = z - axis_z, wall_z = 4 * z * (1 - z);
    for (const double y : patch.coordinates[1]) {
      const double wall_y = 4 * y * (1 - y);
      float* to = values;
      for (const Terms& of_x : row) {
        const Doubles dy = y - of_x.first;
        const Doubles core = 0.04 / (dy * dy + (0.04 + dz * dz));
        const Doubles u = 0.5 + 3 * core, pull = 2.7 * core * (1 - core);
        const Doubles follow_y = drift_y + 0.04 * 2 * pi * (2 * u - 0.1) * of_x.second;
        put(to, u, wall_y * core * (follow_y - pull * dy - spin * dz),
            wall_z * core * (follow_z - pull * dz + spin * dy));
        to += 3 * width;
      }
      values += 3 * patch.row_points();
    }
  }
}

Axis even_axis(std::int32_t cells, double length, bool periodic) {
  Axis axis{.period = periodic ? length : 0};
  for (std::int32_t i = 0; i < cells + (periodic ? 0 : 1); ++i) axis.points.push_back(i * length / cells);
  return axis;
}

}  // namespace

Description describe_flow(Flow flow, Index cells) {
  TW_CHECK(flow != Flow::files);
  Description field{.flow = flow, .variables = {{"u"}, {"v"}}};
  if (flow == Flow::double_gyre) {
    field.axes = {even_axis(cells[0], 2, false), even_axis(cells[1], 1, false), Axis{.points = {0}}};
    field.wind_components = 2;
    field.speed_max = {0.1 * pi * cells[0] / 2, 0.15 * pi * cells[1], 0};
    return field;
  }
  field.variables.push_back({"w"});
  const Vec speeds = flow == Flow::jet ? Vec{3.5, 1.89, 0.63} : Vec{3.24, 3.65, 2.42};
  for (int a = 0; a < 3; ++a) {
    field.axes[a] = even_axis(cells[a], 1, a == 0 || flow == Flow::vortices);
    field.speed_max[a] = speeds[a] * cells[a];
  }
  return field;
}

void generate_brick(const Bricks& bricks, BrickKey key, float* values) {
  const Description& field = bricks.field();
  const Box box = bricks.box(key.brick);
  Patch patch{.time = field.times[key.snapshot], .phase = 0.37 * key.member};
  for (int a = 0; a < 3; ++a) {
    const std::vector<double>& points = field.axes[a].points;
    const auto count = static_cast<std::int32_t>(points.size());
    patch.coordinates[a].reserve(box.size[a]);
    for (std::int32_t i = 0; i < box.size[a]; ++i) {
      patch.coordinates[a].push_back(points[(box.first[a] + i + count) % count]);
    }
  }
  switch (field.flow) {
    case Flow::double_gyre: return double_gyre(patch, values);
    case Flow::jet: return jet(patch, values);
    case Flow::vortices: return vortices(patch, values);
    case Flow::files: TW_CHECK(false);
  }
}

}  // namespace tidewright::dataset
