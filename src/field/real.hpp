// Formulas are written once, in terms of Real, in headers that are named *_formulas.hpp. Here it is a double.
// A header of loops (base/vectors.hpp) includes them again, after vectors/lanes.hpp has made it a register.
#pragma once

#include <array>
#include <cmath>
#include <tidewright/detail/maths.hpp>

namespace tidewright::field {

using Real = double;
using Truth = bool;
template <std::size_t count>
using Reals = std::array<Real, count>;

[[gnu::always_inline]] inline double all_of(double x) { return x; }
[[gnu::always_inline]] inline double square_root(double x) { return std::sqrt(x); }
[[gnu::always_inline]] inline double magnitude(double x) { return std::abs(x); }
[[gnu::always_inline]] inline double sign_of(double x) { return std::copysign(1.0, x); }

}  // namespace tidewright::field
