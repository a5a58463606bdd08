// The numbers by which things are named.
#pragma once

#include <cstdint>

namespace tidewright {

using JobId = std::uint64_t;       // drawn by the client, so that submitting twice is harmless
using NodeId = std::uint16_t;      // a place in the view; an address keeps its place for good
using DiskId = std::uint64_t;      // drawn when a data folder is first used
using Trajectory = std::uint64_t;  // member * particles.count + particle id
using Step = std::uint32_t;        // the job's clock: time = start + step * dt

constexpr NodeId no_node = 0xffff;

}  // namespace tidewright
