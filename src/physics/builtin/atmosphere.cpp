// tw::Atmosphere as a built-in physics. A user's file gets these functions from the kit, and so must this
// one.
#include <cmath>

extern "C" double exp2(double) noexcept asm("tidewright_vector_exp2");
extern "C" double expm1(double) noexcept asm("tidewright_expm1");

#include <tidewright/atmosphere.hpp>

#include "field/kernels/in_vectors.hpp"
#include "physics/builtin/builtin.hpp"

namespace tidewright::physics {
namespace {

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
    else
      continue;
    pick.found = lanes;
  }
}

template <field::InstructionSet set>
constexpr detail::Entry entry = [] {
  detail::Entry form = detail::entry_of<Atmosphere>();
  if (set == field::InstructionSet::plain) return form;
  form.step = [](const void* physics, detail::Bunch& bunch, detail::Cursor& cursor, const Field& field,
                 double dt) {
    field::in_vectors(set, [&] { detail::Adapter<Atmosphere>::step(physics, bunch, cursor, field, dt); });
  };
  form.pick = pick;
  return form;
}();

}  // namespace

const detail::Entry& atmosphere_entry(field::InstructionSet set) {
  using enum field::InstructionSet;
  return set == avx512 ? entry<avx512> : set == avx2 ? entry<avx2> : entry<plain>;
}

}  // namespace tidewright::physics
