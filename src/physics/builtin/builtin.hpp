// The physics that are part of the engine, and so may run inside a node.
#pragma once

#include <stop_token>

#include <tidewright/physics.hpp>

#include "field/kernels/kernels.hpp"
#include "job/job.hpp"

namespace tidewright::physics {

// A user's compiled file, which runs only in workers.
inline bool is_native(const job::Physics& physics) {
  return physics.builtin.empty() && physics.program.empty();
}

// For any other: a built-in one, or a Python physics' program. The job must outlive it.
Result<std::shared_ptr<const detail::Entry>> own_entry(const job::Job& job, field::InstructionSet set,
                                                       const std::stop_token& stop = {});

const detail::Entry& atmosphere_entry(const job::Physics& physics, field::InstructionSet set);

}  // namespace tidewright::physics
