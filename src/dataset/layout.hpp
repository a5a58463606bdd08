// Chooses the slabs of a variable from the way that it is stored: as small as the format allows, so that
// little is read that no particle needs, and no smaller than is worth a request to its store.
#pragma once

#include "dataset/array.hpp"
#include "field/files.hpp"

namespace tidewright::dataset {

// `dimension` is as in Layout.
field::Layout choose_layout(const Array& array, std::array<std::int8_t, 5> dimension, bool is_in_bucket);

}  // namespace tidewright::dataset
