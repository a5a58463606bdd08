// Writes a grid as a Parquet table, with a row for each cell that is not zero: its member, time, class, z, y
// and x, and its value. The coordinates are those of a dense export, so they are the middles of the cell and
// its time bin.
#pragma once

#include "export/grid_export.hpp"
#include "export/losses.hpp"
#include "export/schema.hpp"

namespace tidewright::exports {

// Returns a digest of the sums, as write_grid() does.
Result<job::Digest> write_sparse(const job::Job& job, std::uint32_t grid, const Scaling& scaling,
                                 const GridRequest& request, const Losses& losses,
                                 const sums::SheetSource& source, const std::filesystem::path& path);

}  // namespace tidewright::exports
