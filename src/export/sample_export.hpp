// Writes a [[sample]] as a CF file of points, NetCDF or Zarr: mixing_ratio(member, sample) and particles,
// with any classes after the member, and over the members mixing_ratio_mean and mixing_ratio_spread.
#pragma once

#include "export/draft.hpp"
#include "export/grid_export.hpp"

namespace tidewright::exports {

// The part of check() that is only for samples.
Result<> check_samples(const GridRequest& request, Format format);

// As write_grid(), for a request that has passed check().
Result<job::Digest> write_samples(const job::Job& job, std::uint32_t grid, const job::TrackSource& tracks,
                                  const sums::SheetSource& source, const GridRequest& request);

}  // namespace tidewright::exports
