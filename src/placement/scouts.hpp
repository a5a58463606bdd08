// Scouts are a sample of a job's own particles. They are stepped ahead of the rest, so that a sender
// knows which bricks will be hot in a window before the crowd gets there.
#pragma once

#include "base/bytes.hpp"
#include "job/particle.hpp"

namespace tidewright::placement {

constexpr std::uint32_t particles_per_scout = 32;
constexpr std::uint32_t scouts_lead_windows = 1;

inline bool is_scout(ByteView particle) {
  return load<Trajectory>(&particle[offsetof(job::ParticleHeader, trajectory)]) % particles_per_scout == 0;
}

}  // namespace tidewright::placement
