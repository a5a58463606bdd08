// Chooses the slabs of a variable from the way that its file stores it.
#pragma once

#include "field/description.hpp"
#include "field/netcdf/dataset.hpp"

namespace tidewright::field::netcdf {

// `dimension` is as in Layout.
Layout choose_layout(const Array& array, std::array<std::int8_t, 4> dimension);

// Cuts plain files into bands of rows instead. A band is many ranges of its file, but serves few bricks.
void cut_into_bands(Description& field);

}  // namespace tidewright::field::netcdf
