#include "field/sphere.hpp"

#include <cmath>

namespace tidewright::field {

bool circles_the_globe(const Description& field) {
  const Axis& longitude = field.axes[0];
  return field.radius > 0 &&
         (longitude.period > 0 || longitude.points.back() - longitude.points.front() >= 360);
}

std::array<double, 2> latitudes_covered(const Description& field) {
  const std::vector<double>& rows = field.axes[1].points;
  if (rows.size() < 2 || !circles_the_globe(field)) return {rows.front(), rows.back()};
  const auto reach = [](double row, double neighbour, double pole) {
    return (pole - row) / (row - neighbour) < 1.001 ? pole : row;
  };
  return {reach(rows[0], rows[1], -90), reach(rows.back(), rows[rows.size() - 2], 90)};
}

bool fold_over_pole(Vec& position) {
  double& latitude = position[1];
  if (std::abs(latitude) > 180) latitude = std::remainder(latitude, 360);
  if (std::abs(latitude) <= 90) return false;
  latitude = std::copysign(180, latitude) - latitude;
  position[0] += 180;
  return true;
}

Vec PolarPlane::from_sphere(const Vec& position) const {
  const double half_colatitude = (90 - sign_ * position[1]) * maths::degree / 2;
  // Never quite at the pole, so that the longitude still says which way north is.
  double distance = maths::sin(half_colatitude) / maths::cos(half_colatitude);
  if (distance == 0) distance = 1e-100;
  const double longitude = position[0] * maths::degree;
  return {distance * maths::cos(longitude), distance * maths::sin(longitude), position[2]};
}

Vec PolarPlane::to_sphere(const Vec& point) const {
  const double distance = std::sqrt(point[0] * point[0] + point[1] * point[1]);
  return {maths::atan2(point[1], point[0]) / maths::degree,
          sign_ * (90 - 2 * maths::atan2(distance, 1) / maths::degree), point[2]};
}

Vec PolarPlane::slope(const Vec& point, const Vec& wind) const {
  const double square = point[0] * point[0] + point[1] * point[1], distance = std::sqrt(square);
  const double cos_lon = distance > 0 ? point[0] / distance : maths::cos(maths::atan2(point[1], point[0]));
  const double sin_lon = distance > 0 ? point[1] / distance : 0;
  const double scale = (1 + square) / (2 * radius_);
  const double outward = -sign_ * wind[1] * scale, around = wind[0] * scale;
  return {outward * cos_lon - around * sin_lon, outward * sin_lon + around * cos_lon, wind[2]};
}

}  // namespace tidewright::field
