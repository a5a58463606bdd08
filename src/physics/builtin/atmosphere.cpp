// tw::Atmosphere as a built-in physics. A user's file gets these functions from the kit, and so must this
// one.
#include <cmath>

extern "C" double exp2(double) noexcept asm("tidewright_vector_exp2");
extern "C" double expm1(double) noexcept asm("tidewright_expm1");

#include <tidewright/atmosphere.hpp>

#include "physics/builtin/builtin.hpp"

namespace tidewright::physics {
namespace {

// With a greatest age. It is counted in seconds, in the word that the State has to spare.
struct Ageing {
  using State = Atmosphere::State;
  static constexpr auto age = &State::zero;
  Atmosphere atmosphere;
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

// As Atmosphere::record(), for the picked variables alone.
void pick(const void*, const detail::Bunch& bunch, LaneMask lanes, detail::Cursor&, const Field& field,
          std::span<detail::Pick> picks) {
  const auto* const states = static_cast<const Atmosphere::State*>(bunch.states);
  for (detail::Pick& pick : picks) {
    if (pick.name == "height")
      field.height(lanes, bunch.position, bunch.time, pick.values);
    else if (pick.name == "mass")
      for (int i = 0; i < bunch.size; ++i) pick.values[i] = states[i].mass;
    else if (pick.name == "source")
      for (int i = 0; i < bunch.size; ++i) pick.values[i] = states[i].source;
    else if (pick.name == "age")
      for (int i = 0; i < bunch.size; ++i) pick.values[i] = states[i].*Ageing::age;
    else
      continue;
    pick.found = lanes;
  }
}

template <class Physics>
constexpr detail::Entry definition = detail::entry_of<Physics>();

template <class Physics>
constexpr detail::Entry with_picks = [] {
  detail::Entry form = definition<Physics>;
  form.pick = pick;
  return form;
}();

template <class Physics>
const detail::Entry& entry_for(field::InstructionSet set) {
  return set == field::InstructionSet::plain ? definition<Physics> : with_picks<Physics>;
}

}  // namespace

const detail::Entry& atmosphere_entry(const job::Physics& physics, field::InstructionSet set) {
  return physics.parameters.contains("max_age_days") ? entry_for<Ageing>(set) : entry_for<Atmosphere>(set);
}

}  // namespace tidewright::physics
