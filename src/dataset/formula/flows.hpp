// The synthetic flows of bench/yardstick/flows.hpp. They have no slabs: making a brick costs less than
// receiving it, so each node makes its own.
#pragma once

#include "field/brick.hpp"

namespace tidewright::dataset {

// The flow's domain cut into `cells`, with one member and no snapshots yet. The double gyre has no
// z, and ignores cells[2].
field::Description describe_flow(field::Flow flow, field::Index cells);

// Puts the flow on a brick's grid. `values` has room for bricks.floats_max(). Safe on any thread.
void generate_brick(const field::Bricks& bricks, field::BrickKey key, float* values);

}  // namespace tidewright::dataset
