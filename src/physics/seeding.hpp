// A particle's first form: placed by [particles], and then seeded by the physics.
#pragma once

#include "physics/visitor.hpp"

namespace tidewright::physics {

// Leaves its State in lane 0 of the bunch. `row` is its row of the seed file, if the job has one.
Result<job::ParticleHeader> seed_particle(const job::Job& job, Trajectory trajectory, const job::Seed* row,
                                          const field::Edges& edges, Runner& runner, Bunch& bunch);

// Writes their travelling forms, one after another. `rows` are theirs, if the job has a seed file.
Result<> seed_particles(const Stage& stage, Runner& runner, job::TrajectoryRange range,
                        std::span<const job::Seed> rows, std::byte* particles);

}  // namespace tidewright::physics
