#include "dataset/numbers.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <utility>

#include "base/bytes.hpp"
#include "base/vectors.hpp"

namespace tidewright::dataset {
namespace {

#define TW_VECTOR_LOOPS "dataset/number_loops.hpp"
#include "base/vectors/for_each_set.hpp"

}  // namespace

void unshuffle(const std::byte* from, std::size_t plane_bytes, std::size_t value_bytes, std::size_t count,
               std::byte* to, InstructionSet set) {
  TW_IN_VECTORS(set, unshuffle(from, plane_bytes, value_bytes, count, to));
}

void swap_bytes(std::byte* values, std::size_t value_bytes, std::size_t count, InstructionSet set) {
  TW_IN_VECTORS(set, swap_bytes(values, value_bytes, count));
}

void unpack(const Unpacking& rule, Type type, const std::byte* raw, std::size_t count, float* to,
            InstructionSet set) {
  constexpr double largest = std::numeric_limits<float>::max();
  Unpacking finite = rule;
  finite.least = std::max(rule.least, -largest), finite.most = std::min(rule.most, largest);
  with_type(type, [&]<class Stored>(Stored) { TW_IN_VECTORS(set, unpack<Stored>(finite, raw, count, to)); });
}

void scale_big_endian_pairs(GribScale scale, const std::byte* from, std::span<float> to, InstructionSet set) {
  TW_IN_VECTORS(set, scale_big_endian_pairs(scale, from, to));
}

void scale_in_place(GribScale scale, std::span<float> values, InstructionSet set) {
  TW_IN_VECTORS(set, scale_in_place(scale, values));
}

float largest_magnitude(std::span<const float> values, InstructionSet set) {
  return TW_IN_VECTORS(set, largest_magnitude(values));
}

}  // namespace tidewright::dataset
