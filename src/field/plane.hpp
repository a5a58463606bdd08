// Small arithmetic for meshes.
#pragma once

#include <cmath>

#include "field/ruler.hpp"

namespace tidewright::field {

using Pair = std::array<double, 2>;

inline Pair operator-(const Pair& a, const Pair& b) { return {a[0] - b[0], a[1] - b[1]}; }
inline double cross(const Pair& a, const Pair& b) { return a[0] * b[1] - a[1] * b[0]; }
inline double dot(const Vec& a, const Vec& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }
inline double within_half_a_turn(double degrees) {
  return degrees - 360 * nearest_whole(degrees * (1. / 360));
}
// NaN is low.
inline double between(double x, double low, double high) {
  x = x > low ? x : low;
  return x < high ? x : high;
}

inline double distance(const Vec& a, const Vec& b) {
  const Vec apart = {a[0] - b[0], a[1] - b[1], a[2] - b[2]};
  return std::sqrt(dot(apart, apart));
}

}  // namespace tidewright::field
