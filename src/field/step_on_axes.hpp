// A Runge-Kutta step on a grid that has axes: the definition, which kernels/stepping.hpp repeats in vectors.
//
// Positions are doubles, but a stage needs only the precision of the wind. So along an even axis it is a
// float offset from the cell in which the step begins. Slopes are summed as differences from the first, so
// that a steady wind loses nothing to rounding.
#pragma once

#include "field/kernels/kernels.hpp"
#include "field/maths.hpp"

namespace tidewright::field {
namespace {  // the kernels' files are compiled for processors that a machine may lack

[[gnu::always_inline]] inline float fused(float a, float b, float c) { return __builtin_fmaf(a, b, c); }

// Beyond these, a place is found from its coordinate.
constexpr std::int32_t first_cell_max = 500'000;
constexpr float cells_ahead_max = 0x1p22f;

// The cosine of degrees, up to the polar latitude, is a series in this.
template <class Real>
[[gnu::always_inline]] inline Real square_for_cosine(Real latitude) {
  return latitude * latitude * (1.f / 64);  // or the last term would be subnormal
}
constexpr std::array<float, 7> cosine_terms = [] {
  std::array<float, 7> all{};
  double term = 1;
  for (int i = 0; i < 7; term *= -maths::degree * maths::degree * 64 / ((2 * i + 1) * (2 * i + 2)), ++i)
    all[i] = static_cast<float>(term);
  return all;
}();

[[gnu::always_inline]] inline float float_cosine(float latitude) {
  const float square = square_for_cosine(latitude);
  float sum = cosine_terms[6];
#pragma GCC unroll 6
  for (int i = 5; i >= 0; --i) sum = fused(sum, square, cosine_terms[i]);
  return sum;
}

// What turns a stage's slope into its distance from the start.
struct Reach {
  [[gnu::always_inline]] Reach(const Focus& focus, double seconds) {
#pragma GCC unroll 3
    for (int a = 0; a < 3; ++a) {
      units[a] = static_cast<float>(seconds * focus.units_per_wind[a]);
      cells[a] = static_cast<float>(seconds * focus.cells_per_wind[a]);
    }
  }
  float units[3], cells[3];
};

// Where a stage samples. On hybrid levels there is no third place, but z.
struct Probe {
  std::array<Place, 3> places;
  float z;
  double time;
};
using Slope = std::array<float, 3>;

[[gnu::always_inline]] inline Place place_ahead(const Ruler& ruler, double from, Place first, float slope,
                                                float units, float cells) {
  const float ahead = fused(slope, cells, first.part);
  // As below. But with a branch, the processor can load the cell before it has the last stage's slope.
  if (ruler.even && first.cell >= 0 && first.cell < ruler.cells && ahead > 0 && ahead < 1) [[likely]]
    return {first.cell, ahead};
  if (ruler.even && ruler.cells > 0 && first.cell > -first_cell_max && first.cell < first_cell_max &&
      __builtin_fabsf(ahead) < cells_ahead_max) {
    const float whole = __builtin_floorf(ahead);
    const Place place = {first.cell + static_cast<std::int32_t>(whole), ahead - whole};
    if (place.cell >= 0 && place.cell < ruler.cells) [[likely]]
      return place;
    if (ruler.periodic) return {(place.cell % ruler.cells + ruler.cells) % ruler.cells, place.part};
    if (ruler.turn == 0) return place.cell < 0 ? Place{} : Place{ruler.cells - 1, 1};
  }
  return ruler.locate(from + slope * units);
}

// False if a stage comes near a pole, or if wind_at(probe, slope) is. A fill value makes the result NaN.
[[gnu::always_inline]] inline bool step_on_axes(const Focus& focus, const Scheme& scheme, const Vec& from,
                                                double time, double dt, auto wind_at, Vec& to) {
  if (!(__builtin_fabs(dt) < focus.float_step_max)) return false;
  Place firsts[3];
#pragma GCC unroll 3
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = focus.rulers[a];
    firsts[a] = Ruler::place_of_fixed((ruler.turn > 0 ? ruler.centred(from[a]) : from[a]) * ruler.scale +
                                      ruler.offset);
  }
  Slope slope{}, first_slope{}, sum{};
  for (int stage = 0; stage < scheme.stages; ++stage) {
    const Reach reach(focus, dt * scheme.when[stage]);
    const float latitude = fused(slope[1], reach.units[1], static_cast<float>(from[1]));
    const bool on_sphere = focus.degrees_per_metre > 0;
    if (on_sphere && !(latitude > static_cast<float>(focus.plain_latitudes[0]) &&
                       latitude < static_cast<float>(focus.plain_latitudes[1])))
      return false;
    Probe probe{.z = fused(slope[2], reach.units[2], static_cast<float>(from[2])),
                .time = time + dt * scheme.when[stage]};
#pragma GCC unroll 3
    for (int a = 0; a < 3; ++a) {
      if (a == 2 && focus.hybrid) break;
      probe.places[a] =
          place_ahead(focus.rulers[a], from[a], firsts[a], slope[a], reach.units[a], reach.cells[a]);
    }
    if (!wind_at(probe, slope)) return false;
    if (!__builtin_isfinite(double{slope[0]} + slope[1] + slope[2])) {
      to.fill(__builtin_nan(""));
      return true;
    }
    if (on_sphere) slope[0] *= 1 / float_cosine(latitude);
    if (stage == 0) first_slope = slope;
#pragma GCC unroll 3
    for (int a = 0; a < 3; ++a)
      sum[a] = fused(static_cast<float>(scheme.weight[stage]), slope[a] - first_slope[a], sum[a]);
  }
#pragma GCC unroll 3
  for (int a = 0; a < 3; ++a) {
    const double whole = dt * focus.units_per_wind[a];
    to[a] = a < focus.components
                ? from[a] + __builtin_fma(first_slope[a], whole, sum[a] * (whole / scheme.divisor))
                : from[a];
  }
  return true;
}

}  // namespace
}  // namespace tidewright::field
