// What takes the arguments that formulas.hpp does not. Most are musl's.
#pragma once

#include "field/maths.hpp"

namespace tidewright::field::maths::rare {

using maths::cos, maths::exp, maths::exp2, maths::log, maths::pow, maths::sin;

double normal(double word);
inline double angle(double y, double x) { return atan2(y, x); }

}  // namespace tidewright::field::maths::rare
