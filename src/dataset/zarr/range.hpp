// The valid range of packed values is in their stored units if it is given as integers, and else unpacked.
// Zarr's attributes have no types, and some writers spell 160.0 as 160.
#pragma once

#include "dataset/container.hpp"

namespace tidewright::dataset::zarr {

// `bad_input` if a range of whole numbers would make most of a sample of the array missing, though the sample
// lies within it once it is unpacked.
Result<> check_range(Means means, const Container& store, const Array& array, const Needed& needed,
                     const std::string& path);

// A sample may be of a calm. So if the range would suit the packing as one of unpacked values, any value that
// was `read`, and is valid only so, is a `failure`, unless it looks like a mark.
Result<> check_values(const Array& array, std::span<const Selection> read, const std::string& path);

}  // namespace tidewright::dataset::zarr
