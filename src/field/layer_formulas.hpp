// The formulas of layer.hpp, for a number or a register (real.hpp).

// A step may overshoot the top of the air.
[[gnu::always_inline]] inline Real positive(Real z) {
  constexpr double least = std::numeric_limits<float>::min();
  return z < least ? least : z;
}

[[gnu::always_inline]] inline Real density_of(Real pascals, Real temperature) {
  return pascals / (dry_air_constant * temperature);
}

// Of dry air, from its potential temperature.
[[gnu::always_inline]] inline Real temperature_of(Real pascals, Real potential) {
  return potential * detail::exp(2.0 / 7 * detail::log(pascals / 100'000));
}

// The air from one level to the next above. In it the temperature is linear in the ascent (Levels::ascent).
struct Layer {
  Real from, span;    // the ascent of its base, and from there to its top
  Real low, high;     // their altitudes
  Real lower, upper;  // their temperatures

  // The ascents of its top and base; and there the mean temperatures below, and then the temperatures.
  // Beyond the first or the last level both are that one, and the air is as warm as there.
  [[gnu::always_inline]] static Layer of(Real to, Real from, const std::array<Real, 4>& kelvins) {
    const auto is_bounded = to > from;
    const Real low = metres_per_kelvin * kelvins[1] * from, high = metres_per_kelvin * kelvins[0] * to;
    const Real beyond = low + metres_per_kelvin * kelvins[3];
    return {from, is_bounded ? to - from : 1, low, is_bounded ? high : beyond, kelvins[3], kelvins[2]};
  }

  [[gnu::always_inline]] Real altitude_at(Real ascent) const {
    const Real part = (ascent - from) / span;
    return low + (high - low) * part * (1 + skew() * (part - 1));
  }
  [[gnu::always_inline]] Real ascent_at(Real altitude) const {
    const Real rise = (altitude - low) / (high - low), even = 1 - skew();
    return from + span * (2 * rise / (even + square_root(even * even + 4 * skew() * rise)));
  }

 private:
  [[gnu::always_inline]] Real skew() const { return (upper - lower) / (upper + lower); }
};

// The standard atmosphere, in Pa, m and K.
namespace standard {

constexpr double sea_pressure = Vertical::standard_surface_pressure, sea_temperature = 288.15;
constexpr double lapse_rate = 0.0065, exponent = metres_per_kelvin * lapse_rate;
constexpr double tropopause_altitude = 11'000, tropopause_pressure = 22'632.040095;
constexpr double tropopause_temperature = sea_temperature - lapse_rate * tropopause_altitude;
constexpr double scale_height = metres_per_kelvin * tropopause_temperature;  // above the tropopause

// Each formula is given a value from its own side of the tropopause, so that no choice holds a call.
[[gnu::always_inline]] inline Real temperature(Real pressure) {
  return sea_temperature *
         detail::exp(
             exponent *
             detail::log((pressure < tropopause_pressure ? tropopause_pressure : pressure) / sea_pressure));
}
[[gnu::always_inline]] inline Real altitude(Real pressure) {
  return (sea_temperature - temperature(pressure)) / lapse_rate +
         scale_height * detail::log(tropopause_pressure /
                                    (pressure > tropopause_pressure ? tropopause_pressure : pressure));
}
[[gnu::always_inline]] inline Real pressure(Real altitude) {
  const Real below = altitude > tropopause_altitude ? tropopause_altitude : altitude;
  return sea_pressure * detail::exp(detail::log(1 - lapse_rate * below / sea_temperature) / exponent -
                                    (altitude - below) / scale_height);
}

[[gnu::always_inline]] inline Real height(Real at, Real ground) { return altitude(at) - altitude(ground); }
[[gnu::always_inline]] inline Real pressure_at(Real height, Real ground) {
  return pressure(altitude(ground) + height);
}

}  // namespace standard
