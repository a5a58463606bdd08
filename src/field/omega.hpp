// On levels of pressure, a vertical wind in m/s stands for the rate of pressure rho g w.
#pragma once

#include "field/brick.hpp"

namespace tidewright::field {

// Once the brick is otherwise whole. It does nothing unless the field has Vertical::w_to_metres_a_second.
void turn_w_into_omega(const Bricks& bricks, BrickIndex brick, float* values);

}  // namespace tidewright::field
