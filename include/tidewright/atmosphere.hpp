// The built-in physics "atmosphere", and its parts for use in your own. docs/atmosphere.md explains them.
//
// Each part reads its settings from the job file's `parameters`, and its apply() takes one particle through
// one step. Call it after the wind has moved the particle, with the time at the end of the step. Each is the
// same process backward as forward, since each keeps a well-mixed air well mixed.
#pragma once

#include <stdexcept>
#include <string>

#include "physics.hpp"

namespace tidewright {
namespace detail {

constexpr double short_jump_max = 100;  // metres, over which the air hardly thins

inline double not_negative(const Parameters& parameters, std::string_view name, double otherwise) {
  const double value = parameters.number(name, otherwise);
  if (value < 0) throw std::invalid_argument(std::string(name) + " must not be negative");
  return value;
}

// Metres above the ground: the variable that the parameter NAME names, or else the number NAME_height.
class Ceiling {
 public:
  Ceiling(const Parameters& parameters, const std::string& name, double otherwise)
      : variable_(parameters.has(name) ? parameters.text(name) : ""),
        height_(variable_.empty() ? not_negative(parameters, name + "_height", otherwise) : 0) {}

  bool exists() const { return !variable_.empty() || height_ > 0; }
  double at(const Field& field, const Vec& position, double time) const {
    if (variable_.empty()) return height_;
    field.check_metres(variable_);
    return field.scalar(variable_, position, time);
  }

 private:
  std::string variable_;
  double height_;
};

// Of something that happens once in `mean_time` on average, and at every step if that is 0.
inline bool happens(double dt, double mean_time, Random& random) {
  return mean_time == 0 || random.uniform() < -expm1(-abs(dt) / mean_time);
}

}  // namespace detail

// Gives a particle that is below `height` a new place below it, with every kilogram of air as likely.
// There is no air above the top level.
inline void mix_below(double height, Vec& position, double time, const Field& field, Random& random) {
  if (!(height > 0)) return;
  const double ceiling = field.z_at_height(position, time, height);
  if (!(position[2] >= ceiling)) return;
  const double top = fmax(ceiling, field.top_level(position, time)),
               ground = field.surface_pressure(position, time);
  position[2] = top + (ground - top) * random.uniform();
}

// A random walk with constant diffusivities. The defaults are FLEXPART's, for the free troposphere and the
// stratosphere (Stohl et al. 2005). The drift that thinning air calls for is from Thomson (1987).
struct Diffusion {
  double horizontal, vertical;  // m2/s

  Diffusion(double across, double upward) : horizontal(across), vertical(upward) {}
  explicit Diffusion(const Parameters& parameters)
      : horizontal(detail::not_negative(parameters, "horizontal_diffusivity", 50)),
        vertical(detail::not_negative(parameters, "vertical_diffusivity", 0.1)) {}

  void apply(Vec& position, double time, const Field& field, double dt, Random& random) const {
    if (horizontal > 0) {
      const double metres = sqrt(2 * horizontal * abs(dt));
      const double east = metres * random.normal(), north = metres * random.normal();
      position = field.jumped(position, time, east, north);
    }
    if (vertical == 0 || field.shape()[2] == 1) return;
    double& z = position[2];
    if (field.pascals_per_unit() == 0) {
      z = field.rebounded(position, time, z + sqrt(2 * vertical * abs(dt)) * random.normal());
      return;
    }
    if (const double metres = sqrt(2 * vertical * abs(dt)); metres > detail::short_jump_max) {
      z = field.wandered(position, time, metres, random);
      return;
    }
    // Air is spread evenly along pressure. There the diffusivity is K (rho g)^2, and its slope is the drift.
    const auto spread_at = [&](double level) {
      const double per_metre =
          9.80665 * field.air_density({position[0], position[1], level}, time) / field.pascals_per_unit();
      return vertical * abs(dt) * per_metre * per_metre;
    };
    const double here = spread_at(z), above = spread_at(0.999 * z);
    const double to = z + (z > 0 ? (here - above) / (0.001 * z) + sqrt(2 * here) * random.normal() : 0);
    if (std::isnan(to)) return;  // a fill value, which ends the particle
    z = field.rebounded(position, time, to);
  }
};

// Eddies as deep as the boundary layer: once in `mixing_time_s` on average, a particle in it is put anywhere
// in it. With a time of 0 this is the scheme of Ryall and Maryon (1998), which MPTRAC offers too.
struct BoundaryLayer {
  detail::Ceiling top;
  double mixing_time;

  explicit BoundaryLayer(const Parameters& parameters)
      : top(parameters, "boundary_layer", 0),
        mixing_time(top.exists() ? detail::not_negative(parameters, "mixing_time_s", 600) : 0) {}

  void apply(Vec& position, double time, const Field& field, double dt, Random& random) const {
    if (top.exists() && detail::happens(dt, mixing_time, random))
      mix_below(top.at(field, position, time), position, time, field, random);
  }
};

// Where the variable `cape` is above `cape_min`, the air is mixed from the ground to the cloud top, once in
// `convection_time_s` on average. After Gerbig et al. (2003), with the threshold of Hoffmann et al. (2023).
struct Convection {
  std::string cape;  // if empty, there is none
  double cape_min = 0, mixing_time = 0;
  detail::Ceiling top;

  explicit Convection(const Parameters& parameters)
      : cape(parameters.has("cape") ? parameters.text("cape") : ""),
        top(parameters, "cloud_top", cape.empty() ? 0 : 10'000) {
    if (cape.empty() && top.exists()) throw std::invalid_argument("a cloud top needs the parameter cape too");
    if (cape.empty()) return;
    cape_min = detail::not_negative(parameters, "cape_min", 200);
    mixing_time = detail::not_negative(parameters, "convection_time_s", 3600);
  }

  void apply(Vec& position, double time, const Field& field, double dt, Random& random) const {
    if (!cape.empty() && detail::happens(dt, mixing_time, random) &&
        field.scalar(cape, position, time) > cape_min)
      mix_below(top.at(field, position, time), position, time, field, random);
  }
};

// Backward, mass fades too: it is then the share of what was emitted there that lasts until the receptor
// (Seibert and Frank 2004).
struct Decay {
  double half_life;  // s; 0 for none

  explicit Decay(const Parameters& parameters)
      : half_life(86400 * detail::not_negative(parameters, "half_life_days", 0)) {}

  double remaining(double dt) const { return half_life > 0 ? exp2(-abs(dt) / half_life) : 1; }
};

// RK4, and then each of those.
// The last three add mixing and loss that the wind alone lacks. Each is off until the job gives its
// parameter, since it needs a variable or a number that only the study knows: give it where the process
// matters. What each gains was not measured. See journal/a-study-without-code.md.
struct Atmosphere {
  struct State {
    double mass;          // kg
    std::int32_t source;  // its place among the job's [[release]] tables
  };
  Diffusion diffusion;
  BoundaryLayer boundary_layer;
  Convection convection;
  Decay decay;

  explicit Atmosphere(const Parameters& parameters)
      : diffusion(parameters), boundary_layer(parameters), convection(parameters), decay(parameters) {}

  void seed(Particle<State>& p, Random&, const Parameters& start) const {
    p.state = {start.number("mass", 1), static_cast<std::int32_t>(start.number("source", 0))};
  }

  void step(Batch<State>& batch, const Field& field, double dt) const {
    rk4(batch, field, dt);
    const double remaining = decay.remaining(dt);
    for (int i = 0; i < batch.size; ++i) {
      Vec position = batch.position_of(i);
      mix(position, batch.time[i] + dt, field, dt, batch.random(i));
      batch.set_position(i, position);
      batch.state[i].mass *= remaining;
    }
  }

  void mix(Vec& position, double time, const Field& field, double dt, Random& random) const {
    diffusion.apply(position, time, field, dt, random);
    boundary_layer.apply(position, time, field, dt, random);
    convection.apply(position, time, field, dt, random);
  }

  void record(const Particle<State>& p, const Field& field, Recorder& out) const {
    out.position(p);
    if (field.has_ground()) out("height", field.height(p.position, p.time), "m");
    out("mass", p.state.mass, "kg");
    out("source", p.state.source);
  }
};

}  // namespace tidewright
