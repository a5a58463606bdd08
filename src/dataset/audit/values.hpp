// Every value of a field is judged as it is decoded, since a sample would miss later snapshots.
#pragma once

#include <span>

#include "dataset/cf/packing.hpp"
#include "field/description.hpp"

namespace tidewright::dataset::cf {

// Of each of the planes that a slab is made of.
struct Rows {
  std::size_t length = 1, count = 1;
};

// As Packing::unpack(). It refuses values that belie their attributes, and a wind that no air or sea has.
Result<> unpack_and_judge(const Array& array, const Packing& packing, const std::byte* raw,
                          std::span<float> values, Rows rows, const field::Description& field,
                          std::uint32_t variable);

}  // namespace tidewright::dataset::cf
