// Chooses the slabs of a variable from the way that it is stored: as small as the format allows, so that
// little is read that no particle needs, and no smaller than is worth a request. Requests are joined later,
// by what their store is seen to charge.
#pragma once

#include "dataset/array.hpp"
#include "field/files.hpp"

namespace tidewright::dataset {

// `dimension` is as in Layout.
field::Layout choose_layout(const Array& array, std::array<std::int8_t, 5> dimension);

}  // namespace tidewright::dataset
