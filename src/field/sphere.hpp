// Longitude and latitude, in degrees, and what happens at the poles.
#pragma once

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
  PolarPlane(bool northern, double radius) : sign_(northern ? 1 : -1), radius_(radius) {}

  Vec from_sphere(const Vec& position) const;
  Vec to_sphere(const Vec& point) const;
  Vec slope(const Vec& point, const Vec& wind) const;  // of a point in the plane, from m/s east and north

 private:
  double sign_, radius_;
};

}  // namespace tidewright::field
