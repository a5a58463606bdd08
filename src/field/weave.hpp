// Makes a brick in one pass, from the places where its values were read or received.
#pragma once

#include <span>

#include "base/instruction_set.hpp"
#include "field/slab.hpp"

namespace tidewright::field {

// The floats of a Part, at any address. It refers to them.
struct Strand {
  std::uint32_t variable = 0;
  Index place{}, size{};
  const std::byte* corner = nullptr;
  std::array<std::ptrdiff_t, 3> strides{};  // in bytes

  Strand(const Part& part, const Slab& slab);
  Strand(const Part& part, ByteView floats);  // as Slab::cut wrote them
};

// Rings, folds and sheets need their parts side by side first. So do components of the wind that are not cut
// into the same boxes. The parts are as parts_of() gave them, from that brick on.
bool can_weave(const Bricks& bricks, BrickIndex first, std::span<const Part> parts);

// Brings together the components of each box of wind.
void sort_for_weaving(const Description& field, std::span<Strand> strands);

// Gives the values that fill_part() and interleave_wind() would. The strands are sorted, and are all those of
// some bricks that follow each other along x, from `first`.
void weave(const Bricks& bricks, BrickIndex brick, BrickIndex first, std::span<const Strand> strands,
           float* values, InstructionSet set = best_instruction_set());

// From all the points of each component in turn, to all the components of each point.
void interleave(const Description& field, const float* apart, std::size_t points, float* to);

}  // namespace tidewright::field
