// GRIB 2's grid template 3.150, HEALPix. ecCodes before 2.32 lacks it, and can then make nothing of the rest
// of a message either. So it is read here, and ecCodes is shown a plain row of as many points in its place.
#pragma once

#include "dataset/grib/eccodes_tasks.hpp"

namespace tidewright::dataset::grib {

// These take a message with one field, or its header, and give nothing unless it is on HEALPix.
std::optional<Grid> healpix_grid_of(ByteView message);  // without its coefficients
std::optional<Bytes> with_plain_grid(ByteView message);

}  // namespace tidewright::dataset::grib
