// Settling speeds and deposition velocities, for one instruction set (base/vectors.hpp). All is in SI units.
// journal/turbulence.md has the formulas' sources.

inline Doubles power(Doubles x, double y) { return detail::exp(y * detail::log(x)); }

struct Gas {
  Doubles kelvins, density;

  Doubles viscosity() const {
    return 1.458e-6 * kelvins * square_root(kelvins) / (kelvins + 110.4);
  }  // Sutherland's
  // Cunningham's correction, by Davies.
  Doubles slip(Doubles diameter) const {
    const Doubles speed = square_root(8 * field::dry_air_constant / M_PI * kelvins);
    const Doubles knudsen = 4 * viscosity() / (density * speed * diameter);
    return 1 + knudsen * (1.257 + 0.4 * detail::exp(clamped(-1.1 / knudsen, all_of(-50), Doubles{})));
  }
};

// Of a sphere, with the drag of Clift and Gauvin.
inline Doubles settling_speed(const Gas& air, Doubles diameter, double density) {
  const Doubles viscosity = air.viscosity(), reynolds_per_speed = air.density * diameter / viscosity;
  const Doubles stokes =
      (density - air.density) * field::gravity * diameter * diameter * air.slip(diameter) / (18 * viscosity);
  Doubles speed = stokes;
  for (int round = 0; round < 8; ++round) {
    const Doubles reynolds = reynolds_per_speed * speed, logarithm = detail::log(reynolds);
    const Doubles drag = 1 + 0.15 * detail::exp(0.687 * logarithm) +
                         0.0175 * reynolds / (1 + 42500 * detail::exp(-1.16 * logarithm));
    speed = square_root(speed * stokes / drag);
  }
  return speed;
}

// From the middle of the surface layer down to the roughness length.
inline Doubles aerodynamic_resistance(Doubles friction, Doubles per_obukhov, Doubles roughness) {
  const auto correction = [&](Doubles x) {
    const Doubles unstable = 2 * detail::log((1 + square_root(1 + 16 * magnitude(x))) / 2);
    return x > 0 ? -5 * x : unstable;
  };
  constexpr double height = surface_layer / 2;
  roughness = clamped(roughness, all_of(1e-6), all_of(2));
  return (detail::log(height / roughness) - correction(height * per_obukhov) +
          correction(roughness * per_obukhov)) /
         (karman * friction);
}

inline Doubles gas_velocity(const Gas& air, Doubles friction, Doubles resistance, double diffusivity) {
  const Doubles schmidt = air.viscosity() / (air.density * diffusivity);
  return 1 / (resistance + 2 * power(schmidt / 0.72, 2.0 / 3) / (karman * friction));
}

// Beside settling.
inline Doubles particle_velocity(const Gas& air, Doubles friction, Doubles aerodynamic, Doubles diameter,
                                 Doubles speed) {
  constexpr double boltzmann = 1.380649e-23;
  const Doubles viscosity = air.viscosity(), kinematic = viscosity / air.density;
  const Doubles brownian = boltzmann * air.kelvins * air.slip(diameter) / (3 * M_PI * viscosity * diameter);
  const Doubles stokes = speed * friction * friction / (field::gravity * kinematic);
  const Doubles impaction = detail::exp(clamped(-3 * M_LN10 / stokes, all_of(-50), Doubles{}));
  const Doubles laminar = 1 / (friction * (power(kinematic / brownian, -2.0 / 3) + impaction));
  return 1 / (aerodynamic + laminar + aerodynamic * laminar * speed);
}
