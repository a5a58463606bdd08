// The built-in physics use nothing that a user's file could not.
#include "physics/builtin/builtin.hpp"

#include <fmt/format.h>

#include "physics/program/entry.hpp"

namespace tidewright::physics {
namespace {

struct Rk4 {
  void step(Batch<>& batch, const Field& field, double dt) const { rk4(batch, field, dt); }
};

struct Midpoint {
  void step(Batch<>& batch, const Field& field, double dt) const { midpoint(batch, field, dt); }
};

struct Euler {
  void step(Batch<>& batch, const Field& field, double dt) const { euler(batch, field, dt); }
};

template <class Physics>
constexpr detail::Entry entry = [] {
  detail::Entry scheme = detail::entry_of<Physics>();
  scheme.draws = false;
  return scheme;
}();

const detail::Entry* builtin_named(const job::Physics& physics, field::InstructionSet set) {
  const std::string& name = physics.builtin;
  if (name == "rk4") return &entry<Rk4>;
  if (name == "atmosphere") return &atmosphere_entry(physics, set);
  if (name == "midpoint") return &entry<Midpoint>;
  return name == "euler" ? &entry<Euler> : nullptr;
}

}  // namespace

Result<std::shared_ptr<const detail::Entry>> own_entry(const job::Job& job, field::InstructionSet set,
                                                       const std::stop_token& stop) {
  const job::Physics& physics = job.physics;
  if (!physics.program.empty()) return program::entry_for(job, set, stop);
  const detail::Entry* const found = builtin_named(physics, set);
  if (!found) return failure(fmt::format("there is no built-in physics '{}'", physics.builtin));
  return std::make_shared<const detail::Entry>(*found);
}

}  // namespace tidewright::physics
