// The formulas of curvilinear.hpp, for a number or a register (field/real.hpp).

// What a degree, or a flat grid's unit, amounts to east and north. It is good up to the polar cells.
[[gnu::always_inline]] inline Reals<2> metres_at(Real latitude, double radius) {
  const Real north = all_of(radius * maths::degree), east = north * cosine_of(latitude);
  return {radius > 0 ? east : all_of(1), radius > 0 ? north : all_of(1)};
}

[[gnu::always_inline]] inline Real part_of_layer(Real z, Real start, Real per_thickness) {
  return between((z - start) * per_thickness, all_of(0), all_of(1));
}

[[gnu::always_inline]] inline Truth are_finite(Real x, Real y, Real z) { return Truth((x + y + z) * 0 == 0); }

// From along the grid to east and north. `x` and `y` are the cell's sides.
[[gnu::always_inline]] inline Reals<2> turned(const Reals<2>& wind, Reals<2> x, Reals<2> y, Reals<2> metres,
                                              double oblateness) {
  const Real cosine = metres[0] / metres[1];
  metres[0] *= 1 + oblateness * cosine * cosine;  // the ratio of the two radii of curvature
  x = {x[0] * metres[0], x[1] * metres[1]};
  y = {y[0] * metres[0], y[1] * metres[1]};
  const Real along_x = wind[0] / square_root(x[0] * x[0] + x[1] * x[1]),
             along_y = wind[1] / square_root(y[0] * y[0] + y[1] * y[1]);
  return {along_x * x[0] + along_y * y[0], along_x * x[1] + along_y * y[1]};
}
