// Filling a brick from where its values come from. Safe on any thread.
#pragma once

#include "field/brick.hpp"

namespace tidewright::field {

// `values` has room for bricks.floats_max().
void generate_brick(const Bricks& bricks, BrickKey key, float* values);

// Straight from the files, with whatever waste that takes. `unavailable` if a file cannot be read
// just now, and `failure` if it is no longer the file that the job pinned.
Result<> read_brick(const Bricks& bricks, BrickKey key, float* values);

}  // namespace tidewright::field
