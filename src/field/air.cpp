#include "field/air.hpp"

namespace tidewright::field {

Air::Air(const Description& field, Sampler& sampler)
    : field_(field),
      vertical_(field.vertical),
      sampler_(sampler),
      levels_to_means_(AirColumn::levels_to_means(field)) {}

// A step often asks several things at one place. What is in the focus stays until the next.
Air::Spot& Air::spot_at(const Vec& position, double time) const {
  const std::array place = {position[0], position[1], time};
  if (spot_.focus == sampler_.focus_serial() && std::memcmp(&place, &spot_.place, sizeof place) == 0)
    return spot_;
  const Focus& focus = sampler_.focus();
  const float quick = sampler_.try_scalar(focus.ground_variable, position, time) * focus.ground_to_z;
  const bool is_in_focus = sampler_.levels().can_stand_on(quick);
  spot_.focus = is_in_focus ? sampler_.focus_serial() : no_focus;
  spot_.place = place;
  spot_.column.reset();
  spot_.ground = is_in_focus ? quick : sampler_.ground(position, time);
  return spot_;
}

const AirColumn& Air::column_of(Spot& spot) const {
  if (spot.column) return *spot.column;
  const Focus& focus = sampler_.focus();
  const auto [x, y] = sampler_.grid().places_at(focus.rulers, {spot.place[0], spot.place[1], 0});
  const double time = spot.place[2];
  std::optional<Corners> corners;
  if (spot.focus != no_focus)
    corners = AirColumn::corners_in(focus, *vertical_.temperature, {x, y},
                                    static_cast<float>((time - focus.earlier_time) * focus.per_duration));
  if (!corners) {
    spot.focus = no_focus;
    corners = sampler_.corners_at(*vertical_.temperature, {x, y, Place{}}, time);
  }
  const AirColumn& column = spot.column.emplace(*corners, levels_to_means_, sampler_.levels(), spot.ground);
  spot.last = column.find(spot.ground);
  spot.altitude = column.altitude_in(spot.last.layer, spot.ground);
  return column;
}

double Air::ground(const Vec& position, double time) const { return spot_at(position, time).ground; }

double Air::scalar(std::uint32_t variable, const Vec& position, double time) const {
  const double value = sampler_.try_scalar(variable, position, time);
  return std::isfinite(value) ? value : sampler_.scalar(variable, position, time);
}

double Air::ground_pressure(const Vec& position, double time) const {
  if (!vertical_.pressures) return ground(position, time) * vertical_.pascals_per_unit;
  const std::uint32_t variable = vertical_.pressures->ground.value();
  return scalar(variable, position, time) * field_.variables[variable].to_grid_units;
}

double Air::pressure(const Vec& position, double time) const {
  if (!vertical_.pressures) return position[2] * vertical_.pascals_per_unit;
  double sum = 0;
  for (const std::uint32_t term : vertical_.pressures->terms)
    sum += scalar(term, position, time) * field_.variables[term].to_grid_units;
  return sum;
}

double Air::temperature(const Vec& position, double time) const {
  if (!vertical_.temperature) return standard::temperature(pressure(position, time));
  const double value = scalar(*vertical_.temperature, position,
                              time - field_.variables[*vertical_.temperature].lag.value_or(0));
  const std::optional<double> base = vertical_.pressures ? vertical_.pressures->potential_base : std::nullopt;
  return base ? temperature_of(pressure(position, time), value + *base) : value;
}

double Air::density(const Vec& position, double time) const {
  return density_of(pressure(position, time), temperature(position, time));
}

[[gnu::flatten]] double Air::height(const Vec& position, double time) const {
  if (vertical_.heights) return position[2] - sampler_.walls(position, time).low;
  Spot& spot = spot_at(position, time);
  const double z = positive(position[2]), pascals = vertical_.pascals_per_unit;
  if (std::isnan(spot.ground)) return spot.ground;
  if (!vertical_.temperature) return standard::height(z * pascals, spot.ground * pascals);
  const AirColumn& column = column_of(spot);
  const AirColumn::Found found = column.find(z);
  spot.last = found;
  return column.altitude_in(found.layer, z) - spot.altitude;
}

[[gnu::flatten]] double Air::z_at_height(const Vec& position, double time, double height) const {
  if (vertical_.heights) return sampler_.walls(position, time).low + height;
  Spot& spot = spot_at(position, time);
  const double pascals = vertical_.pascals_per_unit;
  if (std::isnan(spot.ground) || height == 0) return spot.ground;
  if (!vertical_.temperature) return standard::pressure_at(height, spot.ground * pascals) / pascals;
  const AirColumn& column = column_of(spot);
  const double altitude = spot.altitude + height;
  if (std::isnan(altitude)) return altitude;
  column.reach(altitude, height, spot.last);
  return column.z_in(spot.last.layer, altitude);
}

}  // namespace tidewright::field
