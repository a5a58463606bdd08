// The built-in physics use nothing that a user's file could not.
#include <tidewright/physics.hpp>

#include "physics/library.hpp"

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
constexpr detail::Entry entry = detail::entry_of<Physics>();

}  // namespace

const detail::Entry* builtin_named(std::string_view name) {
  if (name == "rk4") return &entry<Rk4>;
  if (name == "midpoint") return &entry<Midpoint>;
  return name == "euler" ? &entry<Euler> : nullptr;
}

}  // namespace tidewright::physics
