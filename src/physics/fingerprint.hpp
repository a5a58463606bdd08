// Catches a physics that repeats itself within one process, but not from one process to the next:
// one that uses the process id, say, or that draws a seed of its own in its constructor.
#pragma once

#include "physics/library.hpp"

namespace tidewright::physics {

// A hash of what the physics does to particle 0 in one step of a made-up field, the same on any
// machine. Nothing, if the physics fails there or is slow: the job itself will show that.
std::optional<std::uint64_t> fingerprint(const job::Job& job, const Library& library);

}  // namespace tidewright::physics
