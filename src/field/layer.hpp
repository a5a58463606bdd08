// From a pressure to an altitude and back.
#pragma once

#include <array>
#include <limits>

#include "field/altitudes.hpp"
#include "field/real.hpp"

namespace tidewright::field {

#include "field/layer_formulas.hpp"

}  // namespace tidewright::field
