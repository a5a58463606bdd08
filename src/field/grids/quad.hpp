// The arithmetic of one cell of a mesh. It has no branches, so that a loop over lanes is done in vectors,
// with the bits of a single call.
#pragma once

#include <cmath>

#include "field/ruler.hpp"
#include "field/sphere.hpp"

namespace tidewright::field {

using Pair = std::array<double, 2>;

[[gnu::always_inline]] inline Pair operator-(const Pair& a, const Pair& b) {
  return {a[0] - b[0], a[1] - b[1]};
}
[[gnu::always_inline]] inline double cross(const Pair& a, const Pair& b) { return a[0] * b[1] - a[1] * b[0]; }
inline double dot(const Vec& a, const Vec& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }
inline double whole_turns_in(double degrees) { return 360 * nearest_whole(degrees * (1. / 360)); }
inline double within_half_a_turn(double degrees) { return degrees - whole_turns_in(degrees); }
// NaN is low.
[[gnu::always_inline]] inline double between(double x, double low, double high) {
  x = x > low ? x : low;
  return x < high ? x : high;
}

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

// The bilinear image of the unit square. Its corners are (0, 0), (1, 0), (0, 1) and (1, 1).
struct Quad {
  Pair a, b, c, d;

  [[gnu::always_inline]] Quad seen_from(const Pair& origin) const {
    return {a - origin, b - origin, c - origin, d - origin};
  }
  // What a whole cell along x amounts to at this t, and along y at this s.
  [[gnu::always_inline]] Pair along_x(double t) const { return twisted(b - a, t); }
  [[gnu::always_inline]] Pair along_y(double s) const { return twisted(c - a, s); }
  [[gnu::always_inline]] Pair at(double s, double t) const {
    const Pair x = along_x(t), y = c - a;
    return {a[0] + (x[0] * s + y[0] * t), a[1] + (x[1] * s + y[1] * t)};
  }

  // Each is positive if the origin is on the cell's side of that edge. The cell across an edge gets exactly
  // the opposite number, so rounding never puts a position in both.
  struct Clearances {
    double west, east, south, north;

    [[gnu::always_inline]] bool are_inside() const {
      return (west >= 0) & (east > 0) & (south >= 0) & (north > 0);
    }
  };
  [[gnu::always_inline]] Clearances clearances(double handedness) const {
    return {handedness * cross(c, a), handedness * cross(b, d), handedness * cross(a, b),
            handedness * cross(d, c)};
  }

  // The s and t of the origin. Far from the cell they are rough, or NaN.
  [[gnu::always_inline]] Pair parts(double handedness) const {
    const auto [west, east, south, north] = clearances(handedness);
    const double rising = handedness * cross(a, d), falling = handedness * cross(c, b);
    const double square = (rising + falling) * (rising + falling) + 4 * south * north;
    const double area = std::sqrt(square > 0 ? square : 0);
    return {root(west, east, falling - rising, area), root(south, north, rising + falling, area)};
  }

  [[gnu::always_inline]] Pair twist() const { return (d - c) - (b - a); }
  [[gnu::always_inline]] Pair twisted(const Pair& side, double part) const {
    return {side[0] + twist()[0] * part, side[1] + twist()[1] * part};
  }
  // Of (1 - p)^2 near + p (1 - p) middle = p^2 far, in the form that does not cancel.
  [[gnu::always_inline]] static double root(double near, double far, double middle, double area) {
    const double before = middle > 0 ? area + middle : 2 * near, after = middle > 0 ? 2 * far : area - middle;
    return before / (before + after);
  }
};

}  // namespace tidewright::field
