#include "field/air.hpp"

#include <cmath>
#include <limits>

namespace tidewright::field {
namespace {

constexpr double metres_per_kelvin = dry_air_constant / gravity;  // of the scale height
constexpr double sea_pressure = Vertical::standard_surface_pressure, sea_temperature = 288.15;
constexpr double lapse_rate = 0.0065, exponent = metres_per_kelvin * lapse_rate;
constexpr double tropopause_altitude = 11'000, tropopause_pressure = 22'632.040095;
constexpr double tropopause_temperature = sea_temperature - lapse_rate * tropopause_altitude;

}  // namespace

double standard_temperature(double pressure) {
  if (pressure <= tropopause_pressure) return tropopause_temperature;
  return sea_temperature * maths::exp(exponent * maths::log(pressure / sea_pressure));
}

double standard_altitude(double pressure) {
  if (pressure > tropopause_pressure) return (sea_temperature - standard_temperature(pressure)) / lapse_rate;
  return tropopause_altitude +
         metres_per_kelvin * tropopause_temperature * maths::log(tropopause_pressure / pressure);
}

double standard_pressure(double altitude) {
  if (altitude < tropopause_altitude)
    return sea_pressure * maths::exp(maths::log(1 - lapse_rate * altitude / sea_temperature) / exponent);
  return tropopause_pressure *
         maths::exp((tropopause_altitude - altitude) / (metres_per_kelvin * tropopause_temperature));
}

// From one level to the next above. In it, the temperature is linear in the logarithm of the pressure.
struct Air::Layer {
  double z, height, temperature;  // at its base
  double warming = 0;             // for each unit of ln(z / the pressure)

  double height_at(double ascent) const {
    return height + metres_per_kelvin * ascent * (temperature + warming * ascent / 2);
  }
  double ascent_to(double to) const {
    const double rise = (to - height) / metres_per_kelvin;
    return 2 * rise / (temperature + std::sqrt(temperature * temperature + 2 * warming * rise));
  }
};

// The first layer from the ground up for which is_within(z at its top, height there). The last has no top.
Air::Layer Air::climb(const Vec& position, double time, double ground, auto is_within) const {
  const Levels& levels = sampler_.levels();
  Layer layer{ground, 0, temperature({position[0], position[1], ground}, time)};
  if (is_within(ground, 0)) return layer;
  Sampler::Column temperatures(sampler_, *vertical_.temperature, position, time);
  for (std::int32_t k = levels.cells; k >= 0 && !std::isnan(layer.temperature); --k) {
    const double z = levels.z_of(k, ground);
    if (z >= layer.z || z <= 0) continue;
    const double ascent = maths::log(layer.z / z), temperature = temperatures.at(k);
    layer.warming = (temperature - layer.temperature) / ascent;
    const double height = layer.height_at(ascent);
    if (is_within(z, height)) break;
    layer = {z, height, temperature};
  }
  return layer;
}

double Air::temperature(const Vec& position, double time) const {
  if (!vertical_.temperature) return standard_temperature(position[2] * vertical_.pascals_per_unit);
  const double value = sampler_.try_scalar(*vertical_.temperature, position, time);
  return std::isfinite(value) ? value : sampler_.scalar(*vertical_.temperature, position, time);
}

double Air::density(const Vec& position, double time) const {
  return position[2] * vertical_.pascals_per_unit / (dry_air_constant * temperature(position, time));
}

double Air::height(const Vec& position, double time) const {
  const double ground = sampler_.ground(position, time), pascals = vertical_.pascals_per_unit;
  const double z = std::max(position[2], std::numeric_limits<float>::min() * 1.0);  // a step may overshoot
  if (std::isnan(ground)) return ground;
  if (!vertical_.temperature) return standard_altitude(z * pascals) - standard_altitude(ground * pascals);
  const Layer layer = climb(position, time, ground, [&](double top, double) { return z >= top; });
  return layer.height_at(maths::log(layer.z / z));
}

double Air::z_at_height(const Vec& position, double time, double height) const {
  const double ground = sampler_.ground(position, time), pascals = vertical_.pascals_per_unit;
  if (std::isnan(ground) || height == 0) return ground;
  if (!vertical_.temperature)
    return standard_pressure(standard_altitude(ground * pascals) + height) / pascals;
  const Layer layer = climb(position, time, ground, [&](double, double top) { return height <= top; });
  return layer.z * maths::exp(-layer.ascent_to(height));
}

}  // namespace tidewright::field
