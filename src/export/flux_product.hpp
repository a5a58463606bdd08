// A footprint multiplied by flux maps: the mixing ratio that each class of the grid gets from each of them.
#pragma once

#include "export/draft.hpp"
#include "export/grid_export.hpp"
#include "export/losses.hpp"

namespace tidewright::exports {

// For a request that has a flux_file. It opens the maps, and reads none of their values.
Result<> check_flux_product(const job::Job& job, const job::Grid& grid, const GridRequest& request,
                            Format format);

// Writes the file at `path`. `scaling` is the footprint's. It asks for each sheet once, in the order traced.
Result<job::Digest> write_flux_product(const job::Job& job, std::uint32_t grid, const Scaling& scaling,
                                       const GridRequest& request, const Losses& losses,
                                       const sums::SheetSource& source, Format format,
                                       const std::filesystem::path& path);

}  // namespace tidewright::exports
