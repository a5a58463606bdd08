// Heights above the ground, and the air's temperature and density, where z is a pressure.
//
// With a temperature in the field, heights follow from the hypsometric equation for dry air, level by
// level in the position's own column. Without one, the air is the standard atmosphere (ISO 2533), whose
// temperature depends on the pressure alone, and is taken as constant above 11 km.
#pragma once

#include "field/sampler.hpp"

namespace tidewright::field {

constexpr double gravity = 9.80665;             // m/s2
constexpr double dry_air_constant = 287.05287;  // J/(kg K)

// The standard atmosphere, in Pa, m and K.
double standard_altitude(double pressure);
double standard_pressure(double altitude);
double standard_temperature(double pressure);

// A result that sampled a fill value is NaN. Positions and times must be finite.
class Air {
 public:
  Air(const Description& field, Sampler& sampler) : vertical_(field.vertical), sampler_(sampler) {}

  double temperature(const Vec& position, double time) const;  // K
  double density(const Vec& position, double time) const;      // kg/m3
  // These need a ground. Heights are in metres, and negative under it. Each undoes the other.
  double height(const Vec& position, double time) const;
  double z_at_height(const Vec& position, double time, double height) const;

 private:
  struct Layer;
  Layer climb(const Vec& position, double time, double ground, auto is_within) const;

  const Vertical& vertical_;
  Sampler& sampler_;
};

}  // namespace tidewright::field
