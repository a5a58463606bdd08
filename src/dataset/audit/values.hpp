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

// As Packing::unpack(). It refuses values that belie their attributes. Under a mask, land may hold anything.
Result<> unpack_and_vet(const Packing& packing, const std::byte* raw, std::span<float> values, Rows rows,
                        bool is_masked);

// Refuses a wind that no air or sea has.
Result<> judge_wind(const Array& array, std::span<const float> values, Rows rows,
                    const field::Description& field, std::uint32_t variable);

}  // namespace tidewright::dataset::cf
