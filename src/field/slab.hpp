// Slabs: the boxes in which files are read. A slab is whole pieces of one compressed variable, a part of a
// very large piece, or a band of a plain variable. Bricks are cut out of slabs.
#pragma once

#include "field/brick.hpp"
#include "field/division.hpp"

namespace tidewright::field {

// The cells of the usual brick of a dataset. Plain files are cut to suit it, and its multiples.
constexpr std::int32_t read_brick_rows = 16, read_brick_levels_max = 6;

struct SlabKey {
  std::uint32_t member = 0;
  std::uint32_t snapshot = 0;
  std::uint32_t variable = 0;
  std::uint32_t slab = 0;  // in the file's direction along each axis; x varies fastest

  auto operator<=>(const SlabKey&) const = default;
  void serialize(auto& archive) { archive(member, snapshot, variable, slab); }
};

// How one variable of one snapshot is cut into slabs. It refers to the description.
class Slabs {
 public:
  Slabs(const Description& field, SlabKey any);

  const Stretch& stretch() const { return stretch_; }
  const platform::Object& file() const { return field_.files.files[stretch_.file].object; }
  const Layout& layout() const { return field_.files.layouts[stretch_.layout]; }
  std::uint32_t record() const { return stretch_.record_of(key_.snapshot); }
  std::uint32_t count() const { return counts_[0] * counts_[1] * counts_[2]; }
  std::uint32_t at(Index place) const { return place[0] + counts_[0] * (place[1] + counts_[1] * place[2]); }
  const Index& counts() const { return counts_; }
  Index place_of(std::uint32_t slab) const;
  Division division(int axis) const;
  Box box(std::uint32_t slab) const;
  Box box_in_file(std::uint32_t slab) const;  // differs along the axes that the file has reversed
  std::size_t bytes() const { return box(key_.slab).points() * sizeof(float); }
  std::size_t usual_bytes() const;  // of the slabs that no edge cuts short, on average
  // The slabs of all members, snapshots and boxes that are decoded along with this one, itself among them.
  std::vector<SlabKey> together() const;
  // Only about `most` of them, nearby, and of the snapshots between `from` and `to` and this one's own.
  std::vector<SlabKey> together(std::size_t most, std::uint32_t from, std::uint32_t to) const;
  SlabKey leader() const;  // the first of those
  // The first and last of the snapshots that are inflated along with this one.
  std::array<std::uint32_t, 2> inflated_together() const;

 private:
  bool shares_pieces_with(std::uint32_t member) const;
  Index first_of_piece() const;

  const Description& field_;
  SlabKey key_;
  const Stretch& stretch_;
  Index counts_{};
};

// Where the rows of a box are to be written.
struct Destination {
  std::byte* first;
  std::size_t y_stride_bytes, z_stride_bytes;

  std::byte* at(std::size_t y, std::size_t z) const {
    return first + y * y_stride_bytes + z * z_stride_bytes;
  }
};

// One slab at one snapshot: unpacked, with fill values as NaN, and in the order that the file had.
struct Slab {
  Box box;
  std::shared_ptr<float> values;
  std::size_t bytes = 0;
  std::ptrdiff_t origin = 0;  // where box.first is in `values`
  std::array<std::ptrdiff_t, 3> strides{};

  // Writes the floats of a box that lies within this one, x fastest.
  void cut(const Box& part, std::byte* to) const;
  void cut(const Box& part, Destination target) const;
};
using SharedSlab = std::shared_ptr<const Slab>;

// What a brick takes from one slab.
struct Part {
  SlabKey slab;
  Box box;                     // among the variable's own points, never wrapping
  Index place{};               // of box.first in the brick's own box
  bool is_other_copy = false;  // of a row at a fold. It is kept apart, for wherever the row itself is empty
  std::uint32_t ring_values = 0;  // on a ring grid, where the box means something else: see ring_parts.hpp

  std::size_t bytes() const { return (ring_values > 0 ? ring_values : box.points()) * sizeof(float); }
};

constexpr std::size_t part_bytes_max = 256 * KiB;

// With a `count`, of as many bricks along x, as if they were one.
std::vector<Part> parts_of(const Bricks& bricks, BrickKey key, std::uint32_t count = 1);
// A part's place among the brick's values. The wind's components are still apart within each level, so that
// filling it is a plain copy, and interleaving stays in the processor's cache.
Destination destination_of(const Bricks& bricks, BrickIndex brick, const Part& part, float* values);
// `from` is what Slab::cut wrote for that box, or lies within what it wrote for one of longer rows.
void paste(const Box& part, const std::byte* from, std::size_t row_stride_bytes, Destination target);
// Copies a part of a single brick from its slab.
void fill_part(const Bricks& bricks, BrickIndex brick, const Part& part, const Slab& slab, float* values);
// For one scalar whose parts are all in place: spreads its rings, and undoes its logarithm.
void finish_scalar(const Bricks& bricks, BrickIndex brick, std::size_t variable, float* values);
// Once all parts are in place, brings each point's wind together, as Bricks says, fills empty copies, undoes
// logarithms, adds the altitudes, and stills the land.
void interleave_wind(const Bricks& bricks, BrickIndex brick, float* values);

}  // namespace tidewright::field
