// Longitude and latitude, in degrees, and what happens at the poles.
#pragma once

#include <cmath>
#include <tidewright/detail/maths.hpp>

#include "field/description.hpp"
#include "field/maths.hpp"

namespace tidewright::field {

bool circles_the_globe(const Description& field);

// The first and last rows of the grid; or -90 and 90, where a row that circles the globe is within
// a cell of its pole. The cap beyond such a row is interpolated across the pole.
std::array<double, 2> latitudes_covered(const Description& field);

// A step that samples nearer a pole than this is taken on the polar plane.
constexpr double polar_latitude = 82;

// By its series, which is good to 1e-10 at the polar latitude, and has the same bits in a vector.
template <class Real>
[[gnu::always_inline]] inline Real cosine_of(Real latitude) {
  const Real angle = latitude * maths::degree, a2 = angle * angle, a4 = a2 * a2;
  const Real early = (1 - a2 * (1. / 2)) + a4 * (1. / 24 - a2 * (1. / 720));
  const Real late = (1. / 40320 - a2 * (1. / 3628800)) + a4 * (1. / 479001600 - a2 * (1. / 87178291200));
  return early + a4 * a4 * late;
}

// Metres east and north to degrees, up to the polar latitude.
template <class Real>
[[gnu::always_inline]] inline void to_degrees(Real& east, Real& north, Real latitude,
                                              double degrees_per_metre) {
  east = east * (degrees_per_metre / cosine_of(latitude));
  north = north * degrees_per_metre;
}

// Brings a latitude beyond a pole down the far side. Says whether it did: east and north then turn round.
bool fold_over_pole(Vec& position);

// The stereographic plane of one pole, on which paths across it are smooth. z is left as it is.
class PolarPlane {
 public:
  PolarPlane(double sign, double radius) : sign_(sign), radius_(radius) {}  // 1 for the north, or -1

  [[gnu::always_inline]] Vec from_sphere(const Vec& position) const {
    const double half_colatitude = (90 - sign_ * position[1]) * maths::degree / 2;
    const double tangent = detail::sin(half_colatitude) / detail::cos(half_colatitude);
    // Never quite at the pole, so that the longitude still says which way north is.
    const double distance = tangent == 0 ? 1e-100 : tangent, longitude = position[0] * maths::degree;
    return {distance * detail::cos(longitude), distance * detail::sin(longitude), position[2]};
  }
  [[gnu::always_inline]] Vec to_sphere(const Vec& point) const {
    const double distance = std::sqrt(point[0] * point[0] + point[1] * point[1]);
    return {detail::angle_of(point[1], point[0]) / maths::degree,
            sign_ * (90 - 2 * detail::angle_of(distance, 1) / maths::degree), point[2]};
  }
  // Of a point in the plane, from m/s east and north.
  [[gnu::always_inline]] Vec slope(const Vec& point, const Vec& wind) const {
    const double square = point[0] * point[0] + point[1] * point[1], per_distance = 1 / std::sqrt(square);
    const double cos_lon = square > 0 ? point[0] * per_distance : std::copysign(1.0, point[0]);
    const double sin_lon = square > 0 ? point[1] * per_distance : 0;
    const double scale = (1 + square) * (0.5 / radius_);
    const double outward = -sign_ * wind[1] * scale, around = wind[0] * scale;
    return {outward * cos_lon - around * sin_lon, outward * sin_lon + around * cos_lon, wind[2]};
  }

 private:
  double sign_, radius_;
};

}  // namespace tidewright::field
