// One step of a Runge-Kutta scheme, in any coordinates.
#pragma once

#include <cmath>

#include "field/description.hpp"
#include "field/real.hpp"
#include "field/scheme.hpp"

namespace tidewright::field {

inline bool has_nan(const Vec& v) { return std::isnan(v[0] + v[1] + v[2]); }

#include "field/stage_formulas.hpp"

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
