// The built-in physics "atmosphere", and its parts for use in your own. docs/atmosphere.md explains them.
//
// Each part reads its settings from the job file's `parameters`, and its apply() takes one particle through
// one step. Call it after the wind has moved the particle, with the time at the end of the step. Each is the
// same process backward as forward, since each keeps a well-mixed air well mixed.
// Each also has an apply() for a whole Batch, which gives the same bits several times faster.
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

inline double finite_start(const Parameters& start, std::string_view name, double otherwise) {
  const double value = start.number(name, otherwise);
  if (!std::isfinite(value))
    throw std::invalid_argument("its starting " + std::string(name) +
                                " is missing or infinite; give it a number");
  return value;
}

// Loops over lanes take two at a time, which needs no vectoriser, and which every x86-64 can.
using TwoLanes = double __attribute__((vector_size(16), aligned(8)));
[[gnu::always_inline]] inline TwoLanes two_of(const Lanes<double>& values, int lane) {
  return TwoLanes{values[lane], values[lane + 1]};
}
[[gnu::always_inline]] inline void fill(Lanes<double>& values, auto two_at) {
#pragma GCC unroll 8
  for (int i = 0; i < batch_size_max; i += 2) {
    const TwoLanes two = two_at(i);
    __builtin_memcpy(&values[i], &two, sizeof two);
  }
}
inline void fill(Lanes<double>& values, double value) {
  fill(values, [value](int) { return TwoLanes{value, value}; });
}
[[gnu::always_inline]] inline LaneMask where(auto holds_for_two) {
  LaneMask lanes = 0;
#pragma GCC unroll 32
  for (int i = 0; i < batch_size_max; i += 2)
    lanes |= static_cast<LaneMask>(__builtin_ia32_movmskpd(TwoLanes(holds_for_two(i)))) << i;
  return lanes;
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
  void at(const Field& field, LaneMask lanes, const Vecs& positions, const Lanes<double>& times,
          Lanes<double>& heights) const {
    if (variable_.empty()) return fill(heights, height_);
    field.check_metres(variable_);
    field.scalar(lanes, variable_, positions, times, heights);
  }

 private:
  std::string variable_;
  double height_;
};

// Of something that happens once in `mean_time` on average, and at every step if that is 0.
inline double chance_in(double dt, double mean_time) { return -expm1(-abs(dt) / mean_time); }
inline bool happens(double dt, double mean_time, Random& random) {
  return mean_time == 0 || random.uniform() < chance_in(dt, mean_time);
}

template <class State>
LaneMask all_of(const Batch<State>& batch) {
  return ~LaneMask{0} >> (batch_size_max - batch.size);
}

template <class State>
Lanes<double> ends_of_step(const Batch<State>& batch, double dt) {
  Lanes<double> times;
  fill(times, [&time = batch.time, dt](int i) { return two_of(time, i) + dt; });
  return times;
}

template <class State>
LaneMask happens(double dt, double mean_time, Batch<State>& batch, const Field& field) {
  if (mean_time == 0) return all_of(batch);
  return field.drawing_below(all_of(batch), chance_in(dt, mean_time), &batch.random(0));
}

// Air is spread evenly along pressure. There the diffusivity is K (rho g)^2, and its slope is the drift.
constexpr double just_above = 0.999;  // of z, where the slope is taken
[[gnu::always_inline]] inline double spread_in(double dt, double diffusivity, double density,
                                               double pascals_per_unit) {
  const double per_metre = 9.80665 * density / pascals_per_unit;
  return diffusivity * abs(dt) * per_metre * per_metre;
}
[[gnu::always_inline]] inline double jump_along(double z, double spread, double spread_above, double normal) {
  return (spread - spread_above) / (0.001 * z) + sqrt(2 * spread) * normal;
}

// Where mix_below() puts a particle.
inline double anywhere_between(double ceiling, double top_level, double ground, Random& random) {
  const double top = fmax(ceiling, top_level);
  return top + (ground - top) * random.uniform();
}

// The same where z is a height. If the air can be weighed, a place is kept with a chance in proportion to its
// density, which is nowhere 5% above that at the ground.
inline double anywhere_above(double ground, double top, Vec place, double time, const Field& field,
                             Random& random) {
  const double densest = field.has_air() ? 1.05 * field.air_density({place[0], place[1], ground}, time) : 0;
  for (int tries = 0; tries < 100; ++tries) {
    place[2] = -anywhere_between(-top, -top, -ground, random);
    if (!(densest > 0 && densest * random.uniform() >= field.air_density(place, time))) break;
  }
  return place[2];
}

}  // namespace detail

// Gives a particle that is below `height` a new place below it, with every kilogram of air as likely.
// There is no air above the top level. Unless the field has_air(), every metre is as likely, as in Diffusion.
inline void mix_below(double height, Vec& position, double time, const Field& field, Random& random) {
  if (!(height > 0)) return;
  const double ceiling = field.z_at_height(position, time, height);
  if (field.pascals_per_unit() == 0) {
    if (!(position[2] <= ceiling)) return;
    const double top = field.top_level(position, time), ground = field.z_at_height(position, time, 0);
    position[2] = detail::anywhere_above(ground, fmin(ceiling, top), position, time, field, random);
    return;
  }
  if (!(position[2] >= ceiling)) return;
  position[2] = detail::anywhere_between(ceiling, field.top_level(position, time),
                                         field.surface_pressure(position, time), random);
}

// The same for some lanes of a batch.
inline void mix_below(LaneMask lanes, const Lanes<double>& heights, Vecs& positions,
                      const Lanes<double>& times, const Field& field, Random* randoms) {
  lanes &= detail::where([&](int i) { return detail::two_of(heights, i) > 0; });
  lanes &= ~field.surely_above(lanes, positions, times, heights);
  if (lanes == 0) return;
  alignas(64) Lanes<double> ceilings, tops, grounds;
  field.z_at_height(lanes, positions, times, heights, ceilings);
  const double down = field.pascals_per_unit() == 0 ? -1 : 1;
  lanes &= detail::where(
      [&](int i) { return down * detail::two_of(positions[2], i) >= down * detail::two_of(ceilings, i); });
  if (lanes == 0) return;
  field.air(detail::OfAir::top_level, lanes, positions, times, tops);
  if (down > 0)
    field.surface_pressure(lanes, positions, times, grounds);
  else
    field.z_at_height(lanes, positions, times, {}, grounds);
  for (; lanes != 0; lanes &= lanes - 1) {
    const int i = __builtin_ctzll(lanes);
    positions[2][i] =
        down > 0 ? detail::anywhere_between(ceilings[i], tops[i], grounds[i], randoms[i])
                 : detail::anywhere_above(grounds[i], fmin(ceilings[i], tops[i]),
                                          {positions[0][i], positions[1][i], 0}, times[i], field, randoms[i]);
  }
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
      const double to = field.rebounded(position, time, z + sqrt(2 * vertical * abs(dt)) * random.normal());
      // Metropolis' rule keeps thinning air well mixed.
      if (!field.has_air() || random.uniform() * field.air_density(position, time) <
                                  field.air_density({position[0], position[1], to}, time))
        z = to;
      return;
    }
    if (const double metres = sqrt(2 * vertical * abs(dt)); metres > detail::short_jump_max) {
      z = field.wandered(position, time, metres, random);
      return;
    }
    const auto spread_at = [&](double level) {
      return detail::spread_in(dt, vertical, field.air_density({position[0], position[1], level}, time),
                               field.pascals_per_unit());
    };
    const double here = spread_at(z), above = spread_at(detail::just_above * z);
    const double to = z + (z > 0 ? detail::jump_along(z, here, above, random.normal()) : 0);
    if (std::isnan(to)) return;  // a fill value, which ends the particle
    z = field.rebounded(position, time, to);
  }

  // For some lanes, each with settings of its own.
  static void apply(LaneMask lanes, Vecs& positions, const Lanes<double>& times, const Field& field,
                    const Lanes<double>& dt, const Lanes<double>& across, const Lanes<double>& upward,
                    Random* randoms) {
    lanes = field.try_diffuse(lanes, positions, times, dt, across, upward, randoms);
    for (; lanes != 0; lanes &= lanes - 1) {
      const int i = __builtin_ctzll(lanes);
      Vec position = {positions[0][i], positions[1][i], positions[2][i]};
      Diffusion(across[i], upward[i]).apply(position, times[i], field, dt[i], randoms[i]);
      for (int axis = 0; axis < 3; ++axis) positions[axis][i] = position[axis];
    }
  }

  template <class State>
  void apply(Batch<State>& batch, const Field& field, double dt) const {
    alignas(64) Lanes<double> steps, across, upward;
    detail::fill(steps, dt), detail::fill(across, horizontal), detail::fill(upward, vertical);
    apply(detail::all_of(batch), batch.position, detail::ends_of_step(batch, dt), field, steps, across,
          upward, &batch.random(0));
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

  template <class State>
  void apply(Batch<State>& batch, const Field& field, double dt) const {
    if (const LaneMask lanes = top.exists() ? detail::happens(dt, mixing_time, batch, field) : 0;
        lanes != 0) {
      alignas(64) Lanes<double> times = detail::ends_of_step(batch, dt), heights;
      top.at(field, lanes, batch.position, times, heights);
      mix_below(lanes, heights, batch.position, times, field, &batch.random(0));
    }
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
    if (cape.empty() || !detail::happens(dt, mixing_time, random)) return;
    field.check_cape(cape);
    if (field.scalar(cape, position, time) > cape_min)
      mix_below(top.at(field, position, time), position, time, field, random);
  }

  template <class State>
  void apply(Batch<State>& batch, const Field& field, double dt) const {
    LaneMask lanes = cape.empty() ? 0 : detail::happens(dt, mixing_time, batch, field);
    if (lanes == 0) return;
    alignas(64) Lanes<double> times = detail::ends_of_step(batch, dt), values;
    field.check_cape(cape);
    field.scalar(lanes, cape, batch.position, times, values);
    lanes &= detail::where([&](int i) { return detail::two_of(values, i) > cape_min; });
    if (lanes == 0) return;
    top.at(field, lanes, batch.position, times, values);
    mix_below(lanes, values, batch.position, times, field, &batch.random(0));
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
    std::int32_t zero;    // in place of padding, whose bytes could be any
  };
  Diffusion diffusion;
  BoundaryLayer boundary_layer;
  Convection convection;
  Decay decay;

  explicit Atmosphere(const Parameters& parameters)
      : diffusion(parameters), boundary_layer(parameters), convection(parameters), decay(parameters) {}

  void seed(Particle<State>& p, Random&, const Parameters& start) const {
    p.state = {detail::finite_start(start, "mass", 1),
               static_cast<std::int32_t>(detail::finite_start(start, "source", 0)), 0};
  }

  void step(Batch<State>& batch, const Field& field, double dt) const {
    rk4(batch, field, dt);
    mix(batch, field, dt);
    const double remaining = decay.remaining(dt);
    for (int i = 0; i < batch.size; ++i) batch.state[i].mass *= remaining;
  }

  // A lone particle, as `reference` has it, follows the definition.
  template <class AnyState>
  void mix(Batch<AnyState>& batch, const Field& field, double dt) const {
    if (batch.size == 1) {
      Vec position = batch.position_of(0);
      mix(position, batch.time[0] + dt, field, dt, batch.random(0));
      return batch.set_position(0, position);
    }
    diffusion.apply(batch, field, dt);
    boundary_layer.apply(batch, field, dt);
    convection.apply(batch, field, dt);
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
