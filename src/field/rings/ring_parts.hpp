// What a brick of a ring grid takes from each slab. A part's box is among the grid's columns, rows and
// levels, and may run over the seam. It stands for those of the slab's cells that patch_of() that box has.
#pragma once

#include "field/slab.hpp"

namespace tidewright::field {

// Once, when it has been read.
void line_up(const Rings& rings, const Slab& slab);

// For one variable. The slab's number in `any` does not matter.
void add_ring_parts(const Description& field, SlabKey any, const Box& box, std::vector<Part>& parts);
// Whether a slab, given by its box, may be asked for that part.
bool is_ring_part(const Description& field, const Box& slab, const Box& part);
std::size_t ring_part_bytes(const Description& field, const Box& slab, const Box& part);
// Writes that many bytes.
void cut_ring_part(const Description& field, const Slab& slab, const Box& part, std::byte* to);

// Give each brick of a run, from `first` on, its share of a part of that run: from the slab, or from what
// cut_ring_part() wrote.
void fill_ring_part(const Bricks& bricks, BrickIndex first, const Part& part, const Slab& slab,
                    std::span<float* const> values);
void fill_ring_part(const Bricks& bricks, BrickIndex first, const Part& part, ByteView floats,
                    std::span<float* const> values);

struct PieceSizes {
  Index slab, piece_slabs;
};
// For those who size bricks and tiles: the layout's own, or on a ring grid those of boxes of about that area.
PieceSizes sizes_on_grid(const Description& field, const Layout& layout);
// The grid's cell, along x and y, that is near the middle of the slabs that are decoded with this one.
std::array<std::int32_t, 2> middle_of_ring_piece(const Description& field, const Slabs& slabs);

}  // namespace tidewright::field
