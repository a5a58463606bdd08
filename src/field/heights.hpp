// The kernels for a field that has Heights, on axes or on positions that are counted in cells.
#pragma once

#include "field/kernels/kernels.hpp"

namespace tidewright::field {

const Kernels& kernels_by_heights(InstructionSet set);

}  // namespace tidewright::field
