#include "field/weave.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/vectors.hpp"
#include "field/altitudes.hpp"
#include "field/omega.hpp"

namespace tidewright::field {
namespace {

constexpr std::ptrdiff_t rows_ahead = 3;

// What one brick takes of a scalar's strand, or of those of the wind's components.
struct Rows {
  std::array<const Strand*, 3> from;
  std::ptrdiff_t skipped;  // points along x, in each strand
  Index size;
  float* to;
  std::ptrdiff_t to_row, to_level;  // in points
};

#define TW_VECTOR_LOOPS "field/weave_loops.hpp"
#include "base/vectors/for_each_set.hpp"

void weave_wind(const Description& field, const Rows& rows, InstructionSet set) {
  TW_IN_VECTORS(set, weave_wind(rows, field.wind_components, field.variables[0].fill == Fill::still));
}

}  // namespace

Strand::Strand(const Part& part, ByteView floats)
    : variable(part.slab.variable), place(part.place), size(part.box.size), corner(floats.data()) {
  strides[0] = sizeof(float);
  for (int a = 1; a < 3; ++a) strides[a] = strides[a - 1] * size[a - 1];
}

Strand::Strand(const Part& part, const Slab& slab) : Strand(part, ByteView()) {
  const float* first = slab.values.get() + slab.origin;
  for (int a = 0; a < 3; ++a) {
    first += (part.box.first[a] - slab.box.first[a]) * slab.strides[a];
    strides[a] = slab.strides[a] * std::ptrdiff_t{sizeof(float)};
  }
  corner = reinterpret_cast<const std::byte*>(first);
}

bool can_weave(const Bricks& bricks, BrickIndex first, std::span<const Part> parts) {
  const Description& field = bricks.field();
  const bool has_fold = field.mesh && (field.mesh->source.fold || field.mesh->source.closed_fold);
  if (first >= bricks.count() || field.rings || has_fold) return false;
  const auto of = [&](std::uint32_t variable) {
    return std::ranges::equal_range(parts, variable, {}, [](const Part& part) { return part.slab.variable; });
  };
  const auto are_alike = [](const Part& a, const Part& b) {
    return a.place == b.place && a.box.size == b.box.size;
  };
  for (std::uint32_t c = 1; c < field.wind_components; ++c)
    if (!std::ranges::equal(of(0), of(c), are_alike)) return false;
  return true;
}

void sort_for_weaving(const Description& field, std::span<Strand> strands) {
  std::ranges::sort(strands, {}, [&](const Strand& strand) {
    const auto [x, y, z] = strand.place;
    return std::tuple(strand.variable < field.wind_components ? 0 : strand.variable, z, y, x,
                      strand.variable);
  });
}

void weave(const Bricks& bricks, BrickIndex brick, BrickIndex first, std::span<const Strand> strands,
           float* values, InstructionSet set) {
  const Description& field = bricks.field();
  const Box box = bricks.box(brick);
  const std::int32_t offset = box.first[0] - bricks.box(first).first[0];
  const std::ptrdiff_t row = box.size[0], level = row * box.size[1];
  for (std::size_t together = 1; !strands.empty(); strands = strands.subspan(together)) {
    const Strand& strand = strands[0];
    const bool is_wind = strand.variable < field.wind_components;
    together = is_wind ? field.wind_components : 1;
    const std::int32_t begin = std::max(strand.place[0], offset),
                       end = std::min(strand.place[0] + strand.size[0], offset + box.size[0]);
    if (begin >= end) continue;
    const std::size_t point = begin - offset + strand.place[1] * row + strand.place[2] * level;
    const Rows rows{{&strand, &strands[1 % together], &strands[2 % together]},
                    begin - strand.place[0],
                    {end - begin, strand.size[1], strand.size[2]},
                    values + bricks.start_of(strand.variable, box) + point * together,
                    row,
                    level};
    is_wind ? weave_wind(field, rows, set) : TW_IN_VECTORS(set, weave_scalar(rows));
  }
  for (std::size_t v = field.wind_components; v < field.variables.size(); ++v)
    finish_scalar(bricks, brick, v, values);
  add_altitudes(bricks, brick, values);
  turn_w_into_omega(bricks, brick, values);
}

void interleave(const Description& field, const float* apart, std::size_t points, float* to) {
  const Part line{.box = {.size = {static_cast<std::int32_t>(points), 1, 1}}};
  const auto component = [&](std::size_t c) {
    return Strand(line, std::as_bytes(std::span(apart + c % field.wind_components * points, points)));
  };
  const Strand u = component(0), v = component(1), w = component(2);
  weave_wind(field, {{&u, &v, &w}, 0, line.box.size, to}, best_instruction_set());
}

}  // namespace tidewright::field
