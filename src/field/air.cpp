#include "field/air.hpp"

namespace tidewright::field {

Air::Air(const Description& field, Sampler& sampler)
    : field_(field),
      vertical_(field.vertical),
      sampler_(sampler),
      levels_to_means_(AirColumn::levels_to_means(field)) {}

// Between the last row and a pole, the columns are those of that row.
AirColumn Air::column_at(Vec position, double time, double ground) const {
  if (field_.radius > 0 && std::abs(position[1]) > 90) fold_over_pole(position);
  const Ruler* const rulers = sampler_.focus().rulers;
  const std::array places = {rulers[0].locate(position[0]), rulers[1].locate(position[1]), Place{}};
  return {sampler_.corners_at(*vertical_.temperature, places, time), levels_to_means_, sampler_.levels(),
          ground};
}

double Air::temperature(const Vec& position, double time) const {
  if (!vertical_.temperature) return standard::temperature(position[2] * vertical_.pascals_per_unit);
  const double value = sampler_.try_scalar(*vertical_.temperature, position, time);
  return std::isfinite(value) ? value : sampler_.scalar(*vertical_.temperature, position, time);
}

double Air::density(const Vec& position, double time) const {
  return density_of(position[2] * vertical_.pascals_per_unit, temperature(position, time));
}

[[gnu::flatten]] double Air::height(const Vec& position, double time) const {
  const double ground = sampler_.ground(position, time), z = positive(position[2]),
               pascals = vertical_.pascals_per_unit;
  if (std::isnan(ground)) return ground;
  if (!vertical_.temperature) return standard::height(z * pascals, ground * pascals);
  const AirColumn column = column_at(position, time, ground);
  return column.altitude_at(z) - column.altitude_at(ground);
}

[[gnu::flatten]] double Air::z_at_height(const Vec& position, double time, double height) const {
  const double ground = sampler_.ground(position, time), pascals = vertical_.pascals_per_unit;
  if (std::isnan(ground) || height == 0) return ground;
  if (!vertical_.temperature) return standard::pressure_at(height, ground * pascals) / pascals;
  const AirColumn column = column_at(position, time, ground);
  const double altitude = column.altitude_at(ground) + height;
  return std::isnan(altitude) ? altitude : column.z_at(altitude, height);
}

}  // namespace tidewright::field
