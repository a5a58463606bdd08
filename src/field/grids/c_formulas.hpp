// The formulas of c_cell.hpp, for a number or a register (field/real.hpp).

[[gnu::always_inline]] inline Real lerp(Real a, Real b, Real weight) { return a + weight * (b - a); }

// From those of Faces.
[[gnu::always_inline]] inline Reals<3> fluxes_at(const Reals<6>& earlier, const Reals<6>& change,
                                                 const Reals<3>& parts, Real later_weight) {
  const auto now = [&](std::size_t face) __attribute__((always_inline)) {
    return earlier[face] + later_weight * change[face];
  };
  return {lerp(now(0), now(1), parts[0]), lerp(now(2), now(3), parts[1]), lerp(now(4), now(5), parts[2])};
}

// What a whole cell would amount to at the scale of one place in it. It is exact at the corners and bilinear
// between them, which spares each stage a cosine. That changes no path, and speeds by 3e-5 in a cell of 1
// degree.
struct Area {
  Real at_corner, along_x, along_y, twist;

  static Area of(const Quad& quad, double radius) {
    const auto at = [&](double s, double t, const Reals<2>& corner) {
      const Reals<2> metres = metres_at(corner[1], radius);
      return cross(quad.along_x(all_of(t)), quad.along_y(all_of(s))) * (metres[0] * metres[1]);
    };
    const Real a = at(0, 0, quad.a), b = at(1, 0, quad.b), c = at(0, 1, quad.c), d = at(1, 1, quad.d);
    return {a, b - a, c - a, (d - c) - (b - a)};
  }
};

// In cells a second, and z's units a second.
[[gnu::always_inline]] inline Reals<3> slope_in(const Area& area, const Reals<3>& fluxes,
                                                const Reals<3>& parts) {
  const Real per_area =
      1 / ((area.at_corner + area.along_x * parts[0]) + (area.along_y + area.twist * parts[0]) * parts[1]);
  return {fluxes[0] * per_area, fluxes[1] * per_area, fluxes[2]};
}

// `x` and `y` are the cell's sides there.
[[gnu::always_inline]] inline Reals<3> wind_of(const Reals<3>& fluxes, const Reals<2>& x, const Reals<2>& y,
                                               const Reals<2>& metres) {
  const Real per_area = 1 / (cross(x, y) * (metres[0] * metres[1]));
  return {(fluxes[0] * x[0] + fluxes[1] * y[0]) * per_area * metres[0],
          (fluxes[0] * x[1] + fluxes[1] * y[1]) * per_area * metres[1], fluxes[2]};
}

// part_min, or more in a cell so small that its coordinates could not tell that.
[[gnu::always_inline]] inline Real margin_of(const Quad& quad) {
  const auto size = [&](const Reals<2>& pair) { return magnitude(pair[0]) + magnitude(pair[1]); };
  const Reals<2> x = quad.d - quad.a, y = quad.c - quad.b;
  return between(1e-15 * size(quad.a) * (size(x) + size(y)) / magnitude(cross(x, y)), all_of(part_min),
                 all_of(0.25));
}

[[gnu::always_inline]] inline Reals<2> within(const Reals<2>& parts, Real margin) {
  return {between(parts[0], margin, 1 - margin), between(parts[1], margin, 1 - margin)};
}
