// Formulas are written once, in terms of Real, in headers that are named *_formulas.hpp. Here it is a double.
// A header of loops (base/vectors.hpp) includes them again, after vectors/lanes.hpp has made it a register.
#pragma once

#include <cmath>
#include <tidewright/detail/maths.hpp>

namespace tidewright::field {

using Real = double;

[[gnu::always_inline]] inline double all_of(double x) { return x; }
[[gnu::always_inline]] inline double square_root(double x) { return std::sqrt(x); }
[[gnu::always_inline]] inline double magnitude(double x) { return std::abs(x); }
[[gnu::always_inline]] inline double sign_of(double x) { return std::copysign(1.0, x); }

}  // namespace tidewright::field
