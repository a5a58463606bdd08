// The formulas of sphere.hpp, for a number or a register (field/real.hpp).

// By its series, which is good to 1e-10 at the polar latitude, and has the same bits in a vector.
[[gnu::always_inline]] inline Real cosine_of(Real latitude) {
  const Real angle = latitude * maths::degree, a2 = angle * angle, a4 = a2 * a2;
  const Real early = (1 - a2 * (1. / 2)) + a4 * (1. / 24 - a2 * (1. / 720));
  const Real late = (1. / 40320 - a2 * (1. / 3628800)) + a4 * (1. / 479001600 - a2 * (1. / 87178291200));
  return early + a4 * a4 * late;
}

// Metres east and north to degrees, up to the polar latitude.
[[gnu::always_inline]] inline void to_degrees(Real& east, Real& north, Real latitude,
                                              double degrees_per_metre) {
  east = east * (degrees_per_metre / cosine_of(latitude));
  north = north * degrees_per_metre;
}

// The stereographic plane of one pole, on which paths across it are smooth. z is left as it is.
class PolarPlane {
 public:
  PolarPlane(Real sign, double radius) : sign_(sign), radius_(radius) {}  // 1 for the north, or -1

  [[gnu::always_inline]] Reals<3> from_sphere(const Reals<3>& position) const {
    const Real half_colatitude = (90 - sign_ * position[1]) * maths::degree / 2;
    const Real tangent = detail::sin(half_colatitude) / detail::cos(half_colatitude);
    // Never quite at the pole, so that the longitude still says which way north is.
    const Real distance = tangent == 0 ? 1e-100 : tangent, longitude = position[0] * maths::degree;
    return {distance * detail::cos(longitude), distance * detail::sin(longitude), position[2]};
  }
  [[gnu::always_inline]] Reals<3> to_sphere(const Reals<3>& point) const {
    const Real distance = square_root(point[0] * point[0] + point[1] * point[1]);
    return {detail::angle_of(point[1], point[0]) / maths::degree,
            sign_ * (90 - 2 * detail::angle_of(distance, all_of(1)) / maths::degree), point[2]};
  }
  // Of a point in the plane, from m/s east and north.
  [[gnu::always_inline]] Reals<3> slope(const Reals<3>& point, const Reals<3>& wind) const {
    const Real square = point[0] * point[0] + point[1] * point[1], per_distance = 1 / square_root(square);
    const Real cos_lon = square > 0 ? point[0] * per_distance : sign_of(point[0]);
    const Real sin_lon = square > 0 ? point[1] * per_distance : 0;
    const Real scale = (1 + square) * (0.5 / radius_);
    const Real outward = -sign_ * wind[1] * scale, around = wind[0] * scale;
    return {outward * cos_lon - around * sin_lon, outward * sin_lon + around * cos_lon, wind[2]};
  }

 private:
  Real sign_;
  double radius_;
};
