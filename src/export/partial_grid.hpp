// What a grid or a sample has so far, in a job that is not done. Whatever it gives has its final bits.
#pragma once

#include "export/grid_export.hpp"

namespace tidewright::exports {

// As write_grid(), where `request.stored_steps` is set, and both sources hold all of so many steps. A grid
// gets the time bins that end within those, and a sample NaN in the rows that do not.
Result<job::Digest> write_partial_grid(const job::Job& job, const job::TrackSource& tracks,
                                       const sums::SheetSource& source, const GridRequest& request);

}  // namespace tidewright::exports
