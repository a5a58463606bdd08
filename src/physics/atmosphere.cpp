// tw::Atmosphere as a built-in physics. A user's file gets these functions from the kit, and so must this
// one.
#include <cmath>

extern "C" double exp2(double) noexcept asm("tidewright_vector_exp2");
extern "C" double expm1(double) noexcept asm("tidewright_expm1");

#include <tidewright/atmosphere.hpp>

#include "physics/builtin.hpp"

namespace tidewright::physics {

constinit const detail::Entry atmosphere_entry = detail::entry_of<Atmosphere>();

}  // namespace tidewright::physics
