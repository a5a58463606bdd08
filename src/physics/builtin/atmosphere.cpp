// tw::Atmosphere as a built-in physics. A user's file gets these functions from the kit, and so must this
// one.
#include <cmath>

extern "C" double exp2(double) noexcept asm("tidewright_vector_exp2");
extern "C" double expm1(double) noexcept asm("tidewright_expm1");

#include <tidewright/dispersion.hpp>

#include "job/atmosphere.hpp"
#include "physics/builtin/builtin.hpp"

namespace tidewright::physics {
namespace {

// With turbulence, settling or deposition. Turbulence takes the place of the BoundaryLayer.
struct Dispersing {
  struct State {
    Parcel parcel;
    double decayed;  // kg/s, in the last step
    std::int32_t source, zero;
  };
  Dispersion dispersion;
  std::optional<BoundaryLayer> boundary_layer;
  Convection convection;
  Decay decay;

  explicit Dispersing(const Parameters& parameters)
      : dispersion(parameters), convection(parameters), decay(parameters) {
    if (!dispersion.is_turbulent()) boundary_layer.emplace(parameters);
    dispersion.allow_for_boundary_layer(parameters);
    detail::require(dispersion.settles() || !parameters.has("diameter"),
                    "diameter needs the particles' density too");
  }

  void seed(Particle<State>& p, Random&, const Parameters& start) const {
    p.state = {dispersion.parcel(start), 0,
               static_cast<std::int32_t>(detail::finite_start(start, "source", 0)), 0};
  }

  void step(Batch<State>& batch, const Field& field, double dt) const {
    rk4(batch, field, dt);
    if (boundary_layer) boundary_layer->apply(batch, field, dt);
    convection.apply(batch, field, dt);
    dispersion.apply(batch, field, dt);
    const double remaining = decay.remaining(dt);
    for (int i = 0; i < batch.size && decay.half_life > 0; ++i) {
      double& mass = batch.state[i].parcel.mass;
      batch.state[i].decayed = (mass - mass * remaining) / std::abs(dt);
      mass *= remaining;
    }
  }

  void record(const Particle<State>& p, const Field& field, Recorder& out) const {
    out.position(p);
    out("height", field.height(p.position, p.time), "m");
    dispersion.record(p.state.parcel, out);
    if (dispersion.deposits() && decay.half_life > 0) out("decay", p.state.decayed, "kg s-1");
    out("source", p.state.source);
  }
};

// With a greatest age. It is counted in seconds, in the word that the State has to spare.
template <class Base>
struct Ageing {
  using State = typename Base::State;
  static constexpr auto age = &State::zero;
  Base atmosphere;
  double age_max;  // less the rounding of a fraction of a day

  explicit Ageing(const Parameters& parameters)
      : atmosphere(parameters), age_max(86400 * parameters.number("max_age_days") - 0.5) {}

  void seed(Particle<State>& p, Random& random, const Parameters& start) const {
    atmosphere.seed(p, random, start);
    const double given = detail::finite_start(start, "age", 0);
    p.state.*age = given > 0 ? static_cast<std::int32_t>(std::min<double>(given, INT32_MAX)) : 0;
  }

  void step(Batch<State>& batch, const Field& field, double dt) const {
    atmosphere.step(batch, field, dt);
    for (int i = 0; i < batch.size; ++i) {
      const double now = batch.state[i].*age + std::abs(dt);
      batch.state[i].*age = static_cast<std::int32_t>(std::min<double>(now, INT32_MAX));
      if (now >= age_max) batch.stop(i);
    }
  }

  void record(const Particle<State>& p, const Field& field, Recorder& out) const {
    atmosphere.record(p, field, out);
    out("age", p.state.*age, "s");
  }
};

// Gives `take` a function that reads the variable of this name from a State, if it is there.
void with_value(const Atmosphere::State*, std::string_view name, auto take) {
  if (name == "mass") take([](const auto& state) { return state.mass; });
}
void with_value(const Dispersing::State*, std::string_view name, auto take) {
  if (name == "mass") take([](const auto& state) { return state.parcel.mass; });
  if (name == "diameter") take([](const auto& state) { return state.parcel.diameter; });
  if (name == "dry") take([](const auto& state) { return state.parcel.dry; });
  if (name == "wet") take([](const auto& state) { return state.parcel.wet; });
  if (name == "deposit") take([](const auto& state) { return state.parcel.dry + state.parcel.wet; });
  if (name == "decay") take([](const auto& state) { return state.decayed; });
}

// As record(), for the picked variables alone.
template <class State>
void pick(const void*, const detail::Bunch& bunch, LaneMask lanes, detail::Cursor&, const Field& field,
          std::span<detail::Pick> picks) {
  const auto* const states = static_cast<const State*>(bunch.states);
  for (detail::Pick& pick : picks) {
    const auto take = [&](auto value_of) {
      for (int i = 0; i < bunch.size; ++i) pick.values[i] = value_of(states[i]);
      pick.found = lanes;
    };
    if (pick.name == "height")
      field.height(lanes, bunch.position, bunch.time, pick.values), pick.found = lanes;
    else if (pick.name == "source")
      take([](const State& state) { return state.source; });
    else if (pick.name == "age")
      take([](const State& state) { return state.zero; });
    else
      with_value(states, pick.name, take);
  }
}

template <class Physics>
constexpr detail::Entry definition = detail::entry_of<Physics>();

template <class Physics>
constexpr detail::Entry with_picks = [] {
  detail::Entry form = definition<Physics>;
  form.pick = pick<typename Physics::State>;
  return form;
}();

template <class Physics>
const detail::Entry& entry_for(field::InstructionSet set) {
  return set == field::InstructionSet::plain ? definition<Physics> : with_picks<Physics>;
}

}  // namespace

const detail::Entry& atmosphere_entry(const job::Physics& physics, field::InstructionSet set) {
  const bool ages = physics.parameters.contains("max_age_days");
  if (job::disperses(physics)) return ages ? entry_for<Ageing<Dispersing>>(set) : entry_for<Dispersing>(set);
  return ages ? entry_for<Ageing<Atmosphere>>(set) : entry_for<Atmosphere>(set);
}

}  // namespace tidewright::physics
