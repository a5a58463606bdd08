#include "field/air_column.hpp"

namespace tidewright::field {

std::ptrdiff_t AirColumn::levels_to_means(const Description& field) {
  std::ptrdiff_t levels = 0;
  for (std::size_t v = field.vertical.temperature.value_or(field.variables.size());
       v < field.variables.size(); ++v)
    levels += field.variables[v].on_surface ? 1 : std::ssize(field.axes[2].points);
  return levels;
}

// Altitudes rise from level to level, and are NaN above a gap, so it does not matter where this begins.
void AirColumn::reach(double altitude, double height, Found& found) const {
  if (!(std::abs(altitude - found.layer.low) < 2 * (found.layer.high - found.layer.low)) ||
      (found.number == levels_.cells && altitude > found.layer.low)) {
    // Air of a usual temperature has that height within a layer or two.
    const double ascent = std::max(height, 0.0) / (metres_per_kelvin * 260);
    found = find(ground_ / (1 + ascent * (1 + ascent / 2 * (1 + ascent / 3))));
  }
  auto& [number, here] = found;
  while (number < levels_.cells && !(here.low < altitude)) here = layer(++number);
  while (number >= first_level_ && altitude > (number == levels_.cells ? here.low : here.high))
    here = layer(--number);
}

AirColumn::Floats AirColumn::beside_fill_values(Ends ends) const {
  const auto of = [&](const Corners& corners) {
    std::array<float, 32> values;
    load(corners, ends, [&](std::size_t n) { return &values[2 * n]; });
    return blend({&values[8], &values[24], {1, 2, 4}, corners.parts, corners.later_weight}, 0, 4, -8);
  };
  Floats values = of(corners_);
  if (!std::isnan(values[0] + values[1] + values[2] + values[3])) return values;
  // One by one, so that a level has the same values in both of its layers.
  const Floats others = of(without_weightless(corners_));
  for (int i = 0; i < 4; ++i) values[i] = std::isnan(values[i]) ? others[i] : values[i];
  return values;
}

}  // namespace tidewright::field
