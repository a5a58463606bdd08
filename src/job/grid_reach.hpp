// How a grid lies within its job's field.
#pragma once

#include "job/job.hpp"

namespace tidewright::job {

// Whether the field has some of that stretch of x or y. Of a mesh, only the box round it is asked, and a
// stored job does not know even that: there the answer is yes.
bool reaches(const field::Description& field, int axis, Span span);

// No particle is higher, in metres above any ground.
double height_max(const field::Description& field);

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
