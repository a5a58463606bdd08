// Reads slabs from the files that a job pinned. Safe on any thread, though only one reads at a time.
#pragma once

#include "field/slab.hpp"

namespace tidewright::field::netcdf {

// The slab of `key` at the snapshots `first` to `last`, which are among Slabs::inflated_together().
// `unavailable` if the file cannot be read just now, and `failure` if it has changed or is damaged.
Result<std::vector<SharedSlab>> read_slabs(const Description& field, SlabKey key, std::uint32_t first,
                                           std::uint32_t last);

}  // namespace tidewright::field::netcdf
