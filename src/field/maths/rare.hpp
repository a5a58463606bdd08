// What takes the arguments that formulas.hpp does not. Most are musl's.
#pragma once

#include "field/maths.hpp"

namespace tidewright::field::maths::rare {

using maths::cos, maths::exp, maths::exp2, maths::log, maths::pow, maths::sin;

double normal(double word);
double moved_x(double x, double y, double east, double north, double degrees_per_metre);
double moved_y(double y, double east, double north, double degrees_per_metre);

}  // namespace tidewright::field::maths::rare
