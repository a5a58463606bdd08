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

// How many mixings would refill the surface layer as well as these do together with diffusion, in a steady
// state. `spread` is the diffusivity times the step, over the square of that layer's depth.
inline Doubles with_diffusion(Doubles mixings, Doubles uptake, Doubles spread) {
  const Doubles both = mixings + uptake,
                depth = clamped(square_root(both / spread), all_of(1e-3), all_of(1e9));
  const Doubles fading = detail::exp(clamped(-2 * depth, all_of(-50), Doubles{}));
  const Doubles made_good = 1 / (depth * ((1 + fading) / (1 - fading) + square_root(both / mixings)));
  return (mixings + made_good * uptake) / (1 - made_good);
}

// The exponent of a particle's loss to the ground, in a layer whose air is placed anew `mixings` times a step
// on average. `share` of that air, which is under 1, is in the surface layer. A particle that stayed there
// would lose `uptake`, and this one is there for the share `low` of the step. BoundaryLayer places a particle
// once a step at most. With this loss, the layer still has the rate of decay and the profile that continuous
// mixing would give it, however long the step is.
inline Doubles mixed_loss(Doubles uptake, Doubles mixings, Doubles share, Doubles low) {
  const Doubles product = 4 * mixings * uptake;
  const Doubles root = square_root((mixings - uptake) * (mixings - uptake) + product * (1 - share));
  const Doubles decay = product * share / (2 * (mixings + uptake + root));
  const Doubles unmixed = (1 - detail::exp(clamped(-mixings, all_of(-50), Doubles{}))) / mixings;
  const Doubles loss = decay + detail::log(1 + unmixed * (uptake * low - decay));
  return loss > 0 ? loss : Doubles{};
}
