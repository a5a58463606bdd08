// One step of a Runge-Kutta scheme, in any coordinates.
#pragma once

#include <cmath>

#include "field/description.hpp"
#include "field/scheme.hpp"

namespace tidewright::field {

inline bool has_nan(const Vec& v) { return std::isnan(v[0] + v[1] + v[2]); }

// What one stage does with its slope.
struct Stride {
  Stride(const Scheme& scheme, int stage, double dt)
      : stages_left(scheme.stages - stage - 1),
        weight(scheme.weight[stage]),
        reach(stages_left == 0 ? dt / scheme.divisor : dt * scheme.when[stage + 1]) {}

  // Adds it to the sum. Returns where the next stage samples, or after the last, where the step ends.
  [[gnu::always_inline]] double take(double from, double slope, double& sum) const {
    const double total = sum + weight * slope;
    sum = total;
    return from + reach * (stages_left == 0 ? total : slope);
  }

  static constexpr double empty_sum = -0.0;  // adding to it changes no number, not even a zero's sign
  double stages_left, weight, reach;
};

inline Vec take_stage(const Scheme& scheme, int stage, double dt, const Vec& from, const Vec& slope,
                      Vec& sum) {
  const Stride stride(scheme, stage, dt);
  if (stage == 0) sum.fill(Stride::empty_sum);
  Vec probe;
  for (int a = 0; a < 3; ++a) probe[a] = stride.take(from[a], slope[a], sum[a]);
  return probe;
}

// Nothing, as soon as slope_at gives nothing. A slope with a NaN is returned at once.
std::optional<Vec> take_stages(const Scheme& scheme, const Vec& from, double time, double dt, auto slope_at) {
  Vec probe = from, sum{};
  for (int stage = 0; stage < scheme.stages; ++stage) {
    const std::optional<Vec> slope = slope_at(probe, time + dt * scheme.when[stage]);
    if (!slope || has_nan(*slope)) return slope;
    probe = take_stage(scheme, stage, dt, from, *slope, sum);
  }
  return probe;
}

}  // namespace tidewright::field
