#include "field/kernels/kernels.hpp"

#include <cmath>
#include <limits>

namespace tidewright::field {
namespace {

// A correctly rounded fma has one answer, whether the processor or the C library gives it.
float lerp(float a, float b, float weight) { return std::fma(weight, b - a, a); }

[[gnu::target_clones("fma", "default")]] Blend blend(const Corners& c) {
  const int dx = c.strides[0], dy = c.strides[1], dz = c.strides[2];
  const auto now = [&](int at) __attribute__((always_inline)) {
    return lerp(c.earlier[at], c.later[at], c.later_weight);
  };
  const auto line = [&](int at) __attribute__((always_inline)) {
    return lerp(now(at), now(at + dy), c.parts[1]);
  };
  const auto face = [&](int at) __attribute__((always_inline)) {
    return dz == 0 ? line(at) : lerp(line(at), line(at + dz), c.parts[2]);
  };
  Blend values{};
  for (int i = 0; i < 3; ++i) values[i] = lerp(face(i), face(i + dx), c.parts[0]);
  return values;
}

// Without vectors there is no short cut, and every lane is left undone.
const Kernels plain_kernels = {
    .blend = blend,
    .wind_of_one = [](Focus&, const Vec&, double, Vec&) { return false; },
    .advect_one = [](Focus&, const Scheme&, Vec&, double, double) { return false; },
    .scalar_of_one = [](const Focus&, std::size_t, const Vec&,
                        double) { return std::numeric_limits<float>::quiet_NaN(); },
    .wind = [](Focus&, int count, const Vecs&, const Lanes<double>&, Vecs&) { return first_lanes(count); },
    .advect = [](Focus&, const Scheme&, int count, Vecs&, const Lanes<double>&,
                 double) { return first_lanes(count); },
    .scalar = [](Focus&, std::size_t, int, const Vecs&, const Lanes<double>&,
                 Lanes<double>& values) { values.fill(std::numeric_limits<double>::quiet_NaN()); },
    .ground =
        [](Focus&, const Levels&, int count, const Vecs&, const Lanes<double>&, Lanes<double>& grounds) {
          grounds.fill(std::numeric_limits<double>::quiet_NaN());
          return first_lanes(count);
        },
    .outside = [](Focus&, int count, const Vecs&, const Vec&, const Vec&) { return first_lanes(count); },
};

}  // namespace

Vec in_grid_units(const Vec& wind, const Focus& focus) {
  return {wind[0] * focus.to_grid_units[0], wind[1] * focus.to_grid_units[1],
          wind[2] * focus.to_grid_units[2]};
}

RecentCells::RecentCells() { low.fill(INFINITY); }

void RecentCells::find(const Ruler& ruler, int lane, double x) {
  const std::int32_t found = ruler.search(x);
  cell[lane] = found;
  low[lane] = ruler.points[found];
  high[lane] = found + 1 < ruler.cells ? ruler.points[found + 1] : std::nextafter(ruler.high, INFINITY);
  per_width[lane] = ruler.per_width(found);
}

void Columns::begin(const Levels& levels) {
  for (int side = 0; side < 2 && levels.cells > 0; ++side) {
    ap[side].fill(levels.ap[side]);
    b[side].fill(levels.b[side]);
  }
}

const Kernels& kernels_for(InstructionSet set) {
  return set == InstructionSet::avx512 ? avx512_kernels
         : set == InstructionSet::avx2 ? avx2_kernels
                                       : plain_kernels;
}

}  // namespace tidewright::field
