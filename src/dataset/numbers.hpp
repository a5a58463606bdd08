// The passes that every stored number goes through on its way to a float, in vectors. Any address will do.
#pragma once

#include <span>

#include "base/instruction_set.hpp"
#include "dataset/array.hpp"

namespace tidewright::dataset {

// Gathers `count` values whose bytes lie `plane_bytes` apart.
void unshuffle(const std::byte* from, std::size_t plane_bytes, std::size_t value_bytes, std::size_t count,
               std::byte* to, InstructionSet set = best_instruction_set());
void swap_bytes(std::byte* values, std::size_t value_bytes, std::size_t count,
                InstructionSet set = best_instruction_set());

// What CF's attributes say of stored numbers. One that is outside the range, or is a mark, becomes NaN.
struct Unpacking {
  double least, most;
  std::span<const double> marks;
  bool marks_are_floats;  // a double then matches if it rounds to the same float
  double scale, offset;
};

// `raw` may lie at the end of the room for the floats, or be that room.
void unpack(const Unpacking& rule, Type type, const std::byte* raw, std::size_t count, float* to,
            InstructionSet set = best_instruction_set());

// In GRIB, a packed number x stands for (x * binary + reference) * decimal.
struct GribScale {
  double reference, binary, decimal;
};

void scale_big_endian_pairs(GribScale scale, const std::byte* from, std::span<float> to,
                            InstructionSet set = best_instruction_set());
// The room of each float holds a signed integer.
void scale_in_place(GribScale scale, std::span<float> values, InstructionSet set = best_instruction_set());

// NaN counts as 0.
float largest_magnitude(std::span<const float> values, InstructionSet set = best_instruction_set());

}  // namespace tidewright::dataset
