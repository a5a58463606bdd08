// The physics that are part of the engine, and so may run inside a node.
#pragma once

#include <tidewright/physics.hpp>

#include "job/job.hpp"

namespace tidewright::physics {

// A user's compiled file, which runs only in workers.
inline bool is_native(const job::Physics& physics) { return physics.builtin.empty(); }

// For any other.
Result<std::shared_ptr<const detail::Entry>> own_entry(const job::Physics& physics);

}  // namespace tidewright::physics
