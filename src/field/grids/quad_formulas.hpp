// The formulas of quad.hpp, for a number or a register (field/real.hpp).

[[gnu::always_inline]] inline Reals<2> operator-(const Reals<2>& a, const Reals<2>& b) {
  return {a[0] - b[0], a[1] - b[1]};
}
[[gnu::always_inline]] inline Real cross(const Reals<2>& a, const Reals<2>& b) {
  return a[0] * b[1] - a[1] * b[0];
}
// NaN is low.
[[gnu::always_inline]] inline Real between(Real x, Real low, Real high) {
  x = x > low ? x : low;
  return x < high ? x : high;
}

// The bilinear image of the unit square. Its corners are (0, 0), (1, 0), (0, 1) and (1, 1).
struct Quad {
  Reals<2> a, b, c, d;

  [[gnu::always_inline]] Quad seen_from(const Reals<2>& origin) const {
    return {a - origin, b - origin, c - origin, d - origin};
  }
  // What a whole cell along x amounts to at this t, and along y at this s.
  [[gnu::always_inline]] Reals<2> along_x(Real t) const { return twisted(b - a, t); }
  [[gnu::always_inline]] Reals<2> along_y(Real s) const { return twisted(c - a, s); }
  [[gnu::always_inline]] Reals<2> at(Real s, Real t) const {
    const Reals<2> x = along_x(t), y = c - a;
    return {a[0] + (x[0] * s + y[0] * t), a[1] + (x[1] * s + y[1] * t)};
  }

  // Each is positive if the origin is on the cell's side of that edge. The cell across an edge gets exactly
  // the opposite number, so rounding never puts a position in both.
  struct Clearances {
    Real west, east, south, north;

    [[gnu::always_inline]] Truth are_inside() const {
      return Truth((west >= 0) & (east > 0) & (south >= 0) & (north > 0));
    }
  };
  [[gnu::always_inline]] Clearances clearances(double handedness) const {
    return {handedness * cross(c, a), handedness * cross(b, d), handedness * cross(a, b),
            handedness * cross(d, c)};
  }

  // The s and t of the origin. Far from the cell they are rough, or NaN.
  [[gnu::always_inline]] Reals<2> parts(double handedness) const {
    const auto [west, east, south, north] = clearances(handedness);
    const Real rising = handedness * cross(a, d), falling = handedness * cross(c, b);
    const Real square = (rising + falling) * (rising + falling) + 4 * south * north;
    const Real area = square_root(square > 0 ? square : 0);
    return {root(west, east, falling - rising, area), root(south, north, rising + falling, area)};
  }

  [[gnu::always_inline]] Reals<2> twist() const { return (d - c) - (b - a); }
  [[gnu::always_inline]] Reals<2> twisted(const Reals<2>& side, Real part) const {
    return {side[0] + twist()[0] * part, side[1] + twist()[1] * part};
  }
  // Of (1 - p)^2 near + p (1 - p) middle = p^2 far, in the form that does not cancel.
  [[gnu::always_inline]] static Real root(Real near, Real far, Real middle, Real area) {
    const Real before = middle > 0 ? area + middle : 2 * near, after = middle > 0 ? 2 * far : area - middle;
    return before / (before + after);
  }
};
