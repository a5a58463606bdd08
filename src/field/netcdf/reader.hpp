// Reads slabs from the files that a job pinned. Safe on any thread, though only one reads at a time.
#pragma once

#include "field/netcdf/pages.hpp"
#include "field/slab.hpp"

namespace tidewright::field::netcdf {

// The slab of `key` at the snapshots `first` to `last`, which are among Slabs::inflated_together().
struct SlabRun {
  SlabKey key;
  std::uint32_t first = 0, last = 0;
};

// The runs lie in one file, which is opened once. Returns their slabs in order.
// `unavailable` if the file cannot be read just now, and `failure` if it has changed or is damaged.
Result<std::vector<SharedSlab>> read_slabs(const Description& field, const std::vector<SlabRun>& runs,
                                           Pages& pages);

}  // namespace tidewright::field::netcdf
