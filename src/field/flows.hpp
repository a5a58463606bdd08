// The synthetic flows of bench/yardstick/flows.hpp.
#pragma once

#include "field/brick.hpp"

namespace tidewright::field {

// The flow's domain cut into `cells`, with one member and no snapshots yet. The double gyre has no
// z, and ignores cells[2].
Description describe_flow(Flow flow, Index cells);

// Puts the flow on a brick's grid. `values` has room for bricks.floats_max(). Safe on any thread.
void generate_brick(const Bricks& bricks, BrickKey key, float* values);

}  // namespace tidewright::field
