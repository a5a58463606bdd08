// Chooses the slabs of a variable from the way that its file stores it.
#pragma once

#include "field/files.hpp"
#include "field/netcdf/dataset.hpp"

namespace tidewright::field::netcdf {

// `dimension` is as in Layout.
Layout choose_layout(const Array& array, std::array<std::int8_t, 4> dimension);

}  // namespace tidewright::field::netcdf
