// The synthetic flows of bench/yardstick/flows.hpp. generate_brick() puts them on their grids.
#pragma once

#include "field/description.hpp"

namespace tidewright::field {

// The flow's domain cut into `cells`, with one member and no snapshots yet. The double gyre has no
// z, and ignores cells[2].
Description describe_flow(Flow flow, Index cells);

}  // namespace tidewright::field
