// A particle's first form: placed by [particles], and then seeded by the physics.
#pragma once

#include "field/edges.hpp"
#include "physics/runner.hpp"

namespace tidewright::physics {

// Leaves its State in lane 0 of the bunch. `row` is its row of the seed file, if the job has one.
Result<job::ParticleHeader> seed_particle(const job::Job& job, Trajectory trajectory, const job::Seed* row,
                                          const field::Edges& edges, Runner& runner, Bunch& bunch);

}  // namespace tidewright::physics
