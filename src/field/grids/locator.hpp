// From a position to a cell of a mesh. The answer depends on the position alone, never on an earlier search,
// so every node finds the same. It looks at where cells lie and not at how they are numbered, so the date
// line, a displaced pole and a tripolar fold need no rule of their own.
//
// A cell is a Quad: in longitude and latitude, or near a pole on the plane that touches the sphere at the
// position.
#pragma once

#include <span>

#include "base/result.hpp"
#include "base/shared_memory.hpp"
#include "field/grids/quad.hpp"

namespace tidewright::field {

struct Location {
  std::int32_t i = 0, j = 0;
  Pair parts{};  // how far through the cell, from 0 to 1
  // What a whole cell along x, and along y, amounts to here: in degrees, or as the flat grid has it.
  Pair along_x{}, along_y{};
  bool is_tangent = false;  // those two are degrees of arc east and north, and not of longitude and latitude
  bool is_inside = false;   // if not, this is a place on the mesh's edge
};

// Safe on any thread. Its tables are one block of memory with no pointers, which workers map.
class Locator {
 public:
  static const Locator& of(const Description& field) {  // whose mesh has been read
    TW_CHECK(*field.mesh->locator);
    return **field.mesh->locator;
  }
  // The points are in rows, as many as the field's axes have. They move by up to 4 mm on the Earth.
  Locator(const Description& field, std::span<const MeshPoint> points);
  explicit Locator(ByteView tables);  // another's, which must outlive this
  const std::shared_ptr<SharedMemory>& tables() const { return memory_; }

  // Any position will do, even NaN.
  Location locate(double x, double y) const;
  // Only its cell. False if it is in none.
  bool find(const Pair& position, std::int32_t& i, std::int32_t& j) const;
  // The same, but sooner if it is near the cell that (i, j) is already. It must not be polar.
  bool move_to(double x, double y, std::int32_t& i, std::int32_t& j) const;

  std::int32_t wrapped(std::int32_t i) const {  // round a periodic mesh
    const std::int32_t columns = head_.cells[0];
    return head_.periodic && (i < 0 || i >= columns) ? (i % columns + columns) % columns : i;
  }
  bool is_polar(double y) const { return head_.radius > 0 && std::abs(y) > tangent_latitude; }
  bool is_usable(std::int32_t i, std::int32_t j) const {
    return exists(i, j) && flags_[index_of(i, j)] & usable;
  }
  // There is such a cell, it is usable, and it is not near a pole.
  bool is_plain(std::int32_t i, std::int32_t j) const {
    return exists(i, j) && (flags_[index_of(i, j)] & ~shared) == usable;
  }
  // It is plain, and overlaps no other. So it is the answer for any position that is inside it.
  bool is_sure(std::int32_t i, std::int32_t j) const { return flags_[index_of(i, j)] == usable; }
  Quad corners(std::int32_t i, std::int32_t j, double x) const;  // within half a turn of the longitude x
  Quad seen_from(const Pair& position, std::int32_t i, std::int32_t j) const;
  Vec in_space(std::int32_t i, std::int32_t j) const;  // a point's unit vector, or as the flat grid has it
  // What locate() undoes, if `is_tangent` is is_polar() of the answer. The parts may lie beyond the cell.
  Pair position_at(std::int32_t i, std::int32_t j, const Pair& parts, bool is_tangent, double x) const;

  // The cell that has the same face, where the mesh's edge meets another part of it, as at a fold.
  struct Across {
    std::int32_t i, j;
    bool is_turned;  // its x and y point the other way
  };
  std::optional<Across> across(std::int32_t i, std::int32_t j, int axis, bool is_onward) const;

  // Brings the cells round this one into the processor's cache. Forced inline, or GCC takes it for nothing.
  [[gnu::always_inline]] void warm_round(std::int32_t i, std::int32_t j) const {
    for (std::int32_t row = std::max(j - 1, 0); row <= std::min(j + 2, head_.cells[1]); ++row)
      for (const std::size_t at :
           {index_of(std::max(i - 1, 0), row), index_of(std::min(i + 2, head_.cells[0]), row)}) {
        __builtin_prefetch(&points_[at]);
        __builtin_prefetch(&widths_[at]);
        __builtin_prefetch(&flags_[at]);
      }
  }

  // Of the west and south faces of a cell, in metres or as the flat grid has it; 0 if a mask closes the face.
  // `i` and `j` may be one beyond the last cell.
  std::array<float, 2> face_widths(std::int32_t i, std::int32_t j) const { return widths_[index_of(i, j)]; }
  const Pair& point(std::int32_t i, std::int32_t j) const { return points_[index_of(i, j)]; }  // likewise
  std::size_t usable_cells() const {
    return head_.usable_cells;
  }                                                       // that are convex, and face the way most do
  double handedness() const { return head_.handedness; }  // 1 if y is to the left of x, and else -1
  Pair extent(int axis) const { return {head_.low[axis], head_.high[axis]}; }  // longitudes may run past 180
  Pair usual_widths() const { return head_.usual_widths; }                     // of a cell, along x and y

 private:
  // Cells change shape a little here, so it is north of every coast.
  static constexpr double tangent_latitude = 85;
  // Floats beyond half a degree are kept exactly, and so is a longitude that is moved by whole turns.
  static constexpr double degrees_quantum = 0x1p-24;
  static constexpr std::int32_t block_cells = 4;
  static constexpr std::uint8_t usable = 1, polar = 2, shared = 4;

  struct Head {
    double radius = 0, handedness = 1;
    bool periodic = false;
    std::array<std::int32_t, 2> cells{}, bins{1, 1};
    std::size_t polar_rows = 0, usable_cells = 0;
    Pair low{}, high{}, usual_widths{}, bins_per_unit{};
  };
  struct Bounds {
    Vec low{1e300, 1e300, 1e300}, high{-1e300, -1e300, -1e300};
    void include(const Vec& point, double margin);
    bool meets(const Bounds& other) const;
  };
  struct Tier {
    std::int32_t columns, rows;
    std::span<Bounds> blocks;

    Bounds& at(std::int32_t i, std::int32_t j) const { return blocks[std::size_t{1} * j * columns + i]; }
  };

  std::size_t index_of(std::int32_t i, std::int32_t j) const {
    return std::size_t{1} * j * (head_.cells[0] + 1) + i;
  }
  bool exists(std::int32_t i, std::int32_t j) const {
    return i >= 0 && i < head_.cells[0] && j >= 0 && j < head_.cells[1];
  }
  Vec in_space(const Pair& point) const;
  Quad seen_from_near_pole(const Pair& position, std::int32_t i, std::int32_t j) const;
  bool walk(const Pair& position, std::int32_t& i, std::int32_t& j, std::int32_t stride_max) const;
  std::size_t bin_of(const Pair& position) const;
  // Calls visit(i, j) for the usable cells of each block that meets `box`, until it returns true.
  bool any_cell_near(const Bounds& box, std::size_t tier, std::int32_t i, std::int32_t j,
                     auto&& visit) const {
    if (i >= tiers_[tier].columns || j >= tiers_[tier].rows || !tiers_[tier].at(i, j).meets(box))
      return false;
    for (int quarter = 0; quarter < 4 && tier > 0; ++quarter)
      if (any_cell_near(box, tier - 1, 2 * i + quarter % 2, 2 * j + quarter / 2, visit)) return true;
    for (int n = 0; n < block_cells * block_cells && tier == 0; ++n) {
      const std::int32_t column = i * block_cells + n % block_cells, row = j * block_cells + n / block_cells;
      if (exists(column, row) && is_usable(column, row) && visit(column, row)) return true;
    }
    return false;
  }

  std::size_t lay_out(std::byte* tables);  // returns their size
  void place_points(std::span<const MeshPoint> points, std::size_t columns);
  void find_usable_cells();
  void measure_faces(std::span<const MeshPoint> points, std::size_t columns);
  void find_extent();
  void fill_bins();
  void bound_blocks();
  void for_each_overlap(std::int32_t i, std::int32_t j, auto visit) const;
  bool is_all_polar(std::int32_t i, std::int32_t j) const;
  double side_from(std::int32_t i, std::int32_t j, int axis) const;
  void drop_long_cells();
  void find_shared_cells();

  std::shared_ptr<SharedMemory> memory_;  // null if the tables are another's
  Head head_;
  // These are by point. A periodic mesh has its first column again at the end.
  std::span<Pair> points_;
  std::span<std::array<float, 2>> widths_;
  std::span<std::uint8_t> flags_;  // of the cell that begins there
  // The unit vectors of the rows that come near a pole. For each row: where it is among those, or -1.
  std::span<Vec> in_space_;
  std::span<std::int32_t> polar_row_;
  // An even grid of bins over the extent. Each names a cell from which to walk.
  std::span<std::array<std::int32_t, 2>> starts_;
  // For when a walk fails: boxes round blocks of cells, then round four of those, and so on up to one.
  std::vector<Tier> tiers_;
};

inline Quad Locator::corners(std::int32_t i, std::int32_t j, double x) const {
  Quad quad = {point(i, j), point(i + 1, j), point(i, j + 1), point(i + 1, j + 1)};
  const auto apart = [&](const Pair& corner) { return std::abs(corner[0] - x); };
  if (head_.radius == 0 || apart(quad.a) + apart(quad.b) + apart(quad.c) + apart(quad.d) < 180) return quad;
  quad.a[0] -= whole_turns_in(quad.a[0] - x);
  for (Pair* corner : {&quad.b, &quad.c, &quad.d}) (*corner)[0] -= whole_turns_in((*corner)[0] - quad.a[0]);
  return quad;
}

}  // namespace tidewright::field
