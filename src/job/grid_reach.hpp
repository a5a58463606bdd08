// How a grid lies within its job's field.
#pragma once

#include "job/job.hpp"

namespace tidewright::job {

// Whether the field has some of that stretch of x or y. Of a mesh, only the box round it is asked, and a
// stored job does not know even that: there the answer is yes.
bool reaches(const field::Description& field, int axis, Span span);

// No particle is higher, in metres above any ground.
double height_max(const field::Description& field);

// The top level is at least this far above any ground, or above one at that pressure in Pa. It may be
// negative.
double height_min(const field::Description& field, std::optional<double> ground_pascals = std::nullopt);

// Whether the field has a mesh whose points are known, and it has the whole rim of the grid.
bool is_within_the_mesh(const field::Description& field, const Grid& grid);

// Whether a particle can leave by the top or the bottom.
bool has_open_walls(const field::Description& field);
// Strictly between these z, a particle can have left only by a side or by the ground. The field has levels.
Span clear_of_the_walls(const field::Description& field);
// Whether a particle that has left the field at this z may have done so by the top, or by a bottom that is no
// ground. The z may be NaN.
bool may_be_past_the_levels(const field::Description& field, double z);

// Bad input, if no particle can ever be in the grid. Its vertical_units are known.
Result<> check_reach(const Job& job, const Grid& grid);

// Whether the layers are of the particles' own z.
bool is_layered_by_z(const Job& job, const Grid& grid);

// Whether a particle that has left by the top, or by a bottom that is no ground, may be in that layer.
// A seed that was dropped for lying there counts as one.
bool is_past_an_open_wall(const Job& job, const Grid& grid, Span layer);

// The layers' edges by which steps are counted. An outer layer that reaches the ground, the top or the bottom
// also holds what lies on that wall, or has ended its last step beyond it.
std::vector<double> counting_edges(const Job& job, const Grid& grid);

}  // namespace tidewright::job
