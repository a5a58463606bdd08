// Chooses the sizes of a job's bricks and tiles.
#pragma once

#include "job/plan.hpp"

namespace tidewright::job {

// Whether the particles begin all over a region that spans much of every row.
bool fills_a_wide_box(const Job& job);

// Keeps what job.plan.bricks gives. The plan must have its teams.
field::BrickShape choose_bricks(const Job& job, const ClusterShape& cluster);

// Keeps the tile that the plan gives. The plan must have its bricks.
BrickGrid grid_of(const Job& job, const ClusterShape& cluster);

}  // namespace tidewright::job
