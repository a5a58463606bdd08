// The arithmetic of one cell of a mesh.
#pragma once

#include <cmath>

#include "field/ruler.hpp"
#include "field/sphere.hpp"

namespace tidewright::field {

using Pair = std::array<double, 2>;

#include "field/grids/quad_formulas.hpp"

inline double dot(const Vec& a, const Vec& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }
inline double whole_turns_in(double degrees) { return 360 * nearest_whole(degrees * (1. / 360)); }
inline double within_half_a_turn(double degrees) { return degrees - whole_turns_in(degrees); }

inline double distance(const Vec& a, const Vec& b) {
  const Vec apart = {a[0] - b[0], a[1] - b[1], a[2] - b[2]};
  return std::sqrt(dot(apart, apart));
}

// On a sphere it is in degrees of arc, and may be over by half. It is quick.
inline double rough_distance(const Pair& a, const Pair& b, bool is_on_sphere) {
  Pair apart = a - b;
  if (is_on_sphere) apart[0] = within_half_a_turn(apart[0]) * cosine_of((a[1] + b[1]) / 2);
  return std::sqrt(apart[0] * apart[0] + apart[1] * apart[1]);
}

}  // namespace tidewright::field
