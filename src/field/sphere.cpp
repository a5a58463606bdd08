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
  if (field.rings) return {-90, 90};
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

}  // namespace tidewright::field
