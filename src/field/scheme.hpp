// Runge-Kutta schemes in which each stage looks ahead along the slope of the one before.
#pragma once

namespace tidewright::field {

// Stage s samples at time + dt * when[s], and at start + dt * when[s] * slope[s - 1].
// The step ends at start + dt / divisor * (the sum of weight[s] * slope[s]).
struct Scheme {
  int stages;
  double when[4], weight[4], divisor;
};

inline constexpr Scheme euler_scheme{1, {0}, {1}, 1};
inline constexpr Scheme midpoint_scheme{2, {0, 0.5}, {0, 1}, 1};
inline constexpr Scheme rk4_scheme{4, {0, 0.5, 0.5, 1}, {1, 2, 2, 1}, 6};

}  // namespace tidewright::field
