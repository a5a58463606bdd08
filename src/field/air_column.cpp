#include "field/air_column.hpp"

namespace tidewright::field {

std::ptrdiff_t AirColumn::levels_to_means(const Description& field) {
  std::ptrdiff_t levels = 0;
  for (std::size_t v = field.vertical.temperature.value_or(field.variables.size());
       v < field.variables.size(); ++v)
    levels += field.variables[v].on_surface ? 1 : std::ssize(field.axes[2].points);
  return levels;
}

// It begins where air of a usual temperature would have that height, which is within a layer or two.
std::int32_t AirColumn::reaching(double altitude, double height) const {
  const double ascent = std::max(height, 0.0) / (metres_per_kelvin * 260);
  std::int32_t number = holding(ground_ / (1 + ascent * (1 + ascent / 2 * (1 + ascent / 3))));
  Layer found = layer(number);
  while (number < levels_.cells && !(found.low < altitude)) found = layer(++number);
  while (number >= first_level_ && altitude > (number == levels_.cells ? found.low : found.high))
    found = layer(--number);
  return number;
}

AirColumn::Floats AirColumn::beside_fill_values(Ends ends) const {
  const auto of = [&](const Corners& corners) {
    std::array<float, 32> values;
    load(corners, ends, [&](int n, float value) { values[n] = value; });
    return blend({&values[8], &values[24], {1, 2, 4}, corners.parts, corners.later_weight}, 0, 4, -8);
  };
  const Floats values = of(corners_);
  return std::isnan(values[0] + values[1] + values[2] + values[3]) ? of(without_weightless(corners_))
                                                                   : values;
}

}  // namespace tidewright::field
