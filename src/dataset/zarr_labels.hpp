// An array of strings in a Zarr store, whose container reads only numbers.
#pragma once

#include "dataset/container.hpp"

namespace tidewright::dataset {

// As Container::labels().
Result<std::vector<std::string>> zarr_labels(Means means, const std::string& store, const Array& array);

}  // namespace tidewright::dataset
