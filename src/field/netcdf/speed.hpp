// A guess at how fast the wind crosses cells, from a few slabs of one snapshot.
#pragma once

#include "base/result.hpp"
#include "field/description.hpp"

namespace tidewright::field::netcdf {

// Description::speed_max, in cells a second.
Result<Vec> estimate_speed_max(const Description& field, std::uint32_t snapshot);

}  // namespace tidewright::field::netcdf
