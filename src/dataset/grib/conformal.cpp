#include "dataset/grib/conformal.hpp"

#include <fmt/format.h>

#include <cmath>

#include "field/maths.hpp"

namespace tidewright::dataset::grib {
namespace {

namespace maths = field::maths;

// A southern map is the mirror image of a northern one.
class Cone {
 public:
  explicit Cone(const ConformalMap& map)
      : sign(map.parallels[0] + map.parallels[1] < 0 ? -1 : 1),
        major_(map.major),
        eccentricity_(std::sqrt(1 - map.minor * map.minor / (map.major * map.major))) {
    const auto [first, second] = map.parallels;
    share = map.is_polar      ? 1
            : first == second ? maths::cos(from_pole(first))
                              : maths::log(radius_of(first) / radius_of(second)) /
                                    maths::log(tangent(first) / tangent(second));
    size_ = radius_of(first) / share / maths::pow(tangent(first), share);
  }

  double from_apex(double latitude) const { return size_ * maths::pow(tangent(latitude), share); }
  // Of that parallel, on the Earth.
  double radius_of(double latitude) const {
    const double part = eccentricity_ * maths::cos(from_pole(latitude));
    return major_ * maths::sin(from_pole(latitude)) / std::sqrt(1 - part * part);
  }

  const double sign;
  double share;  // of a turn, that it covers when it is unrolled

 private:
  // Never quite 0, since a map may be true to scale at its pole.
  double from_pole(double latitude) const { return std::fmax((90 - sign * latitude) * maths::degree, 1e-12); }
  // Of half the conformal angle from the pole.
  double tangent(double latitude) const {
    const double part = eccentricity_ * maths::cos(from_pole(latitude));
    return maths::tan(from_pole(latitude) / 2) * maths::pow((1 + part) / (1 - part), eccentricity_ / 2);
  }

  const double major_, eccentricity_;
  double size_;
};

}  // namespace

std::string ConformalMap::for_proj() const {
  return fmt::format("{} +lat_0={} +lon_0={} +a={} +b={}",
                     is_polar ? fmt::format("+proj=stere +lat_ts={}", parallels[0])
                              : fmt::format("+proj=lcc +lat_1={} +lat_2={}", parallels[0], parallels[1]),
                     90 * Cone(*this).sign, std::remainder(meridian, 360), major, minor);
}

std::array<double, 2> ConformalMap::place_of(double longitude, double latitude) const {
  const Cone cone(*this);
  const double angle = cone.share * std::remainder(longitude - meridian, 360) * maths::degree;
  return {cone.from_apex(latitude) * maths::sin(angle),
          -cone.sign * cone.from_apex(latitude) * maths::cos(angle)};
}

double ConformalMap::scale_at(double latitude) const {
  const Cone cone(*this);
  return cone.share * cone.from_apex(latitude) / cone.radius_of(latitude);
}

}  // namespace tidewright::dataset::grib
