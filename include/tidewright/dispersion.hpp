// Turbulence, settling, and dry and wet deposition, for use in your own physics. docs/dispersion.md explains
// them. They are one step, since what reaches the ground depends on them all. Each is off until the job gives
// its parameters. The step includes Diffusion, which keeps out of a turbulent layer.
#pragma once

#include "atmosphere.hpp"

namespace tidewright {

// What Dispersion keeps with a particle. A physics' State has one, named `parcel`.
struct Parcel {
  double mass = 1;                // kg
  double diameter = 0;            // m
  double dry = 0, wet = 0;        // kg/s, that the last step deposited
  std::array<float, 3> eddies{};  // turbulent velocities over their deviations; zeros until they are drawn
  float deposited = 0;            // kg so far, without its sign
};

namespace detail {

// Each Dispersion carries it, so a compiled physics holds these words just if it makes one.
constexpr std::string_view dispersion_mark = "this physics has a tidewright::Dispersion";

// A parameter that is a variable's name, or a number in SI units.
struct Input {
  std::string_view parameter, variable;
  double number = NAN;

  Input() = default;
  Input(const Parameters& parameters, std::string_view name) : parameter(name) {
    if (parameters.is_text(name))
      variable = parameters.text(name);
    else
      number = parameters.number(name, NAN);
    if (!exists() && parameters.has(name)) throw std::invalid_argument(std::string(name) + " is empty");
  }
  bool exists() const { return !variable.empty() || !std::isnan(number); }
};

inline void require(bool holds, const char* otherwise) {
  if (!holds) throw std::invalid_argument(otherwise);
}

// A and B of the scavenging rate A P^B, in 1/s for P in mm/h.
using Scavenging = std::array<double, 2>;
inline Scavenging scavenging(const Parameters& parameters, const std::string& name, Scavenging otherwise) {
  if (!parameters.has(name)) return otherwise;
  const std::span<const double> given = parameters.numbers(name);
  if (given.size() != 2 || !(given[0] >= 0 && given[0] < 0.1 && given[1] >= 0 && given[1] <= 2))
    throw std::invalid_argument(
        name + " must be [A, B], for a rate of A P^B a second in P mm/h, such as [5e-5, 0.8]");
  return {given[0], given[1]};
}

// Parcels as the engine takes them, with their positions at the end of the step.
struct alignas(64) Parcels {
  Vecs position, eddies;
  Lanes<double> time, dt, mass, diameter, dry, wet, deposited;
  LaneMask lanes;
  LaneMask spent = 0;  // those that the step has left with no mass, and that are to stop
  bool is_batch;       // or else there is one, in lane 0
  Random* randoms;

  void put(int i, const Vec& at, double end, double step, const Parcel& parcel) {
    for (int axis = 0; axis < 3; ++axis) position[axis][i] = at[axis], eddies[axis][i] = parcel.eddies[axis];
    time[i] = end, dt[i] = step;
    mass[i] = parcel.mass, diameter[i] = parcel.diameter, deposited[i] = parcel.deposited;
  }
  Vec take(int i, Parcel& parcel) const {
    for (int axis = 0; axis < 3; ++axis) parcel.eddies[axis] = static_cast<float>(eddies[axis][i]);
    parcel.mass = mass[i], parcel.dry = dry[i], parcel.wet = wet[i];
    parcel.deposited = static_cast<float>(deposited[i]);
    return {position[0][i], position[1][i], position[2][i]};
  }
};

}  // namespace detail

struct Dispersion {
  std::string_view mark = detail::dispersion_mark;
  Diffusion diffusion;
  detail::Input depth, stress_x, stress_y, friction_velocity, heat_flux;
  double density = 0, diameter = 0;  // kg/m3, and m for a particle that brings none; 0 for a gas
  detail::Input dry_velocity, surface_resistance, roughness;
  double gas_diffusivity = 0;  // m2/s
  double mixing_time = 0;      // s, of a simple boundary layer
  detail::Input rain, convective_rain, rain_top, cloud_base;
  detail::Scavenging washout{}, rainout{}, snow_washout{}, snow_rainout{};

  explicit Dispersion(const Parameters& parameters) : diffusion(parameters) {
    read_turbulence(parameters), read_dry(parameters), read_wet(parameters);
  }

  // Call this if the physics also applies a BoundaryLayer with these parameters. Dry deposition then allows
  // for the air that it brings to the ground during a step.
  void allow_for_boundary_layer(const Parameters& parameters) {
    if (is_turbulent() || !dry_velocity.exists()) return;
    const BoundaryLayer layer(parameters);
    if (layer.top.exists()) read_depth(parameters), mixing_time = layer.mixing_time;
  }

  bool is_turbulent() const { return heat_flux.exists(); }
  bool settles() const { return density > 0; }
  bool deposits_dry() const { return settles() || dry_velocity.exists() || surface_resistance.exists(); }
  bool deposits() const { return deposits_dry() || rain.exists(); }
  std::array<const detail::Input*, 12> inputs() const {
    return {&depth,     &stress_x, &stress_y,        &friction_velocity, &heat_flux,  &dry_velocity,
            &roughness, &rain,     &convective_rain, &rain_top,          &cloud_base, &surface_resistance};
  }

  // With the mass and the diameter that a release, a seed file or an earlier job gives.
  Parcel parcel(const Parameters& start) const {
    const double size = settles() ? detail::finite_start(start, "diameter", diameter) : 0;
    detail::require(!settles() || size != 0,
                    "it has no diameter; give one in its [[release]], or as a parameter");
    return {detail::finite_start(start, "mass", 1), size};
  }

  // Call either form after the wind has moved the particles.
  template <class State>
  void apply(Particle<State>& p, const Field& field, double dt, Random& random) const {
    detail::Parcels one{.lanes = 1, .is_batch = false, .randoms = &random};
    one.put(0, p.position, p.time + dt, dt, p.state.parcel);
    field.disperse(*this, one);
    p.position = one.take(0, p.state.parcel);
    if (one.spent != 0) p.stop();
  }

  template <class State>
  void apply(Batch<State>& batch, const Field& field, double dt) const {
    detail::Parcels all{.lanes = detail::all_of(batch), .is_batch = true, .randoms = &batch.random(0)};
    for (int i = 0; i < batch.size; ++i)
      all.put(i, batch.position_of(i), batch.time[i] + dt, dt, batch.state[i].parcel);
    field.disperse(*this, all);
    for (int i = 0; i < batch.size; ++i) {
      batch.set_position(i, all.take(i, batch.state[i].parcel));
      if (all.spent >> i & 1) batch.stop(i);
    }
  }

  void record(const Parcel& parcel, Recorder& out) const {
    out("mass", parcel.mass, "kg");
    if (settles()) out("diameter", parcel.diameter, "m");
    if (!deposits()) return;
    out("dry", parcel.dry, "kg s-1");
    out("wet", parcel.wet, "kg s-1");
    out("deposit", parcel.dry + parcel.wet, "kg s-1");
  }

 private:
  void read_depth(const Parameters& parameters) {
    depth = {parameters, parameters.has("boundary_layer") ? "boundary_layer" : "boundary_layer_height"};
  }

  void read_turbulence(const Parameters& parameters) {
    using detail::require;
    stress_x = {parameters, "stress_x"}, stress_y = {parameters, "stress_y"};
    friction_velocity = {parameters, "friction_velocity"}, heat_flux = {parameters, "heat_flux"};
    if (!stress_x.exists() && !stress_y.exists() && !friction_velocity.exists() && !heat_flux.exists())
      return;
    require(stress_x.exists() == stress_y.exists() && stress_x.exists() != friction_velocity.exists(),
            "turbulence needs either stress_x and stress_y, or friction_velocity");
    require(heat_flux.exists(),
            "turbulence needs heat_flux; name the sensible one, or give 0 for neutral air");
    read_depth(parameters);
    require(depth.exists(), "turbulence needs boundary_layer, or boundary_layer_height");
  }

  void read_dry(const Parameters& parameters) {
    using detail::require;
    if (parameters.has("density")) {
      density = parameters.number("density");
      require(density >= 10 && density <= 25'000,
              "density must be the particles' own, in kg/m3, such as 2500");
      diameter = parameters.number("diameter", 0);
      require(diameter >= 0 && diameter <= 0.01,
              "diameter must be in metres, such as 1e-5, and 0.01 at most");
    }
    dry_velocity = {parameters, "dry_velocity"};
    if (dry_velocity.exists()) return;
    if (!settles()) surface_resistance = {parameters, "surface_resistance"};
    if (surface_resistance.exists()) {
      require(is_turbulent(), "surface_resistance needs turbulence; without that, give dry_velocity");
      gas_diffusivity = parameters.number("gas_diffusivity", 0);
      require(gas_diffusivity > 0 && gas_diffusivity < 1e-3,
              "surface_resistance needs the molecular gas_diffusivity, in m2/s, such as 1.2e-5");
    }
    if (!is_turbulent() || !deposits_dry()) return;
    roughness = {parameters, "roughness"};
    if (!roughness.exists()) roughness.number = 0.1;
  }

  void read_wet(const Parameters& parameters) {
    using detail::require;
    rain = {parameters, "rain"};
    if (!rain.exists()) return;
    convective_rain = {parameters, "convective_rain"}, rain_top = {parameters, "rain_top"};
    require(parameters.has("washout"), "rain needs washout = [A, B], such as [5e-5, 0.8]");
    require(rain_top.exists(),
            "rain needs rain_top: the metres above the ground from which it falls, such as 5000");
    washout = detail::scavenging(parameters, "washout", {});
    snow_washout = detail::scavenging(parameters, "snow_washout", washout);
    if (!parameters.has("rainout")) return;
    cloud_base = {parameters, "cloud_base"};
    require(cloud_base.exists(), "rainout needs cloud_base, in metres above the ground");
    rainout = detail::scavenging(parameters, "rainout", {});
    snow_rainout = detail::scavenging(parameters, "snow_rainout", rainout);
  }
};

}  // namespace tidewright
