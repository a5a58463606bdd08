// Zarr 2 and 3: a group whose arrays name their dimensions, as xarray writes it.
#pragma once

#include "dataset/container.hpp"

namespace tidewright::dataset::zarr {

// An array that `file` pins is held to its pin. Any other is read as it is just now.
OpenContainer open(platform::Objects& objects, const field::File& file, const Purpose& purpose);

}  // namespace tidewright::dataset::zarr
