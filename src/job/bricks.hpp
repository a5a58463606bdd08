// Chooses the sizes of a job's bricks and tiles.
#pragma once

#include "job/plan.hpp"

namespace tidewright::job {

// Among so many nodes most hops pass a gateway, and have two frames nearly to themselves.
inline bool has_dear_hops(std::uint64_t nodes) { return nodes > 256; }

// Whether the particles begin all over a region that spans much of every row.
bool fills_a_wide_box(const Job& job);

// Keeps what job.plan.bricks gives. The plan must have its teams.
field::BrickShape choose_bricks(const Job& job, const ClusterShape& cluster);

// Keeps the tile that the plan gives. The plan must have its bricks.
BrickGrid grid_of(const Job& job, const ClusterShape& cluster);

}  // namespace tidewright::job
