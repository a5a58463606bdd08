// From a position to a cell of a mesh. The answer depends on the position alone, never on an earlier search,
// so every node finds the same. It looks at where cells lie and not at how they are numbered, so the date
// line, a displaced pole and a tripolar fold need no rule of their own.
//
// A cell is the bilinear image of the unit square: in longitude and latitude, or near a pole on the plane
// that touches the sphere at the position.
#pragma once

#include "field/kernels/kernels.hpp"
#include "field/plane.hpp"

namespace tidewright::field {

struct Location {
  std::int32_t i = 0, j = 0;
  Pair parts{};  // how far through the cell, from 0 to 1
  // What a whole cell along x, and along y, amounts to here: in degrees, or as the flat grid has it.
  Pair along_x{}, along_y{};
  bool is_tangent = false;  // those two are degrees of arc east and north, and not of longitude and latitude
  bool is_inside = false;   // if not, this is a place on the mesh's edge
};

// Safe on any thread.
class Locator {
 public:
  static const Locator& of(const Description& field);  // which has a mesh
  explicit Locator(const Description& field);

  // Any position will do, even NaN.
  Location locate(double x, double y) const;
  void locate(LaneMask lanes, const Vecs& positions, Lanes<Location>& found) const;  // with the same bits

  // Of the west and south faces of a cell, in metres or as the flat grid has it; 0 if a mask closes the face.
  // `i` and `j` may be one beyond the last cell.
  std::array<float, 2> face_widths(std::int32_t i, std::int32_t j) const { return widths_[index_of(i, j)]; }
  const Pair& point(std::int32_t i, std::int32_t j) const { return points_[index_of(i, j)]; }  // likewise
  std::size_t usable_cells() const { return usable_cells_; }  // that are convex, and face the way most do
  bool is_right_handed() const { return handedness_ > 0; }    // y is to the left of x
  Pair extent(int axis) const { return {low_[axis], high_[axis]}; }  // longitudes may run past 180
  Pair usual_widths() const { return usual_widths_; }                // of a cell, along x and y

 private:
  static constexpr std::int32_t block_cells = 4;

  using Quad = std::array<Pair, 4>;  // x fastest
  struct Bounds {
    Vec low{1e300, 1e300, 1e300}, high{-1e300, -1e300, -1e300};
    void include(const Vec& point, double margin);
  };
  struct Tier {
    std::int32_t columns, rows;
    std::vector<Bounds> blocks;
  };

  std::size_t index_of(std::int32_t i, std::int32_t j) const {
    return std::size_t{1} * j * (cells_[0] + 1) + i;
  }
  std::array<std::size_t, 4> corners_of(std::int32_t i, std::int32_t j) const;
  bool is_polar(double y) const;
  Vec in_space(const Pair& point) const;
  Quad seen_from(const Pair& position, std::int32_t i, std::int32_t j) const;
  Quad shape_of(std::int32_t i, std::int32_t j) const;
  Quad seen_from_near_pole(const Pair& position, std::int32_t i, std::int32_t j) const;
  Location place_in(const Pair& position, std::int32_t i, std::int32_t j) const;
  bool walk_on(std::int32_t& i, std::int32_t& j, const Pair& parts) const;
  std::size_t bin_of(const Pair& position) const;
  bool search(const Pair& position, const Vec& point, std::size_t tier, std::int32_t i, std::int32_t j,
              Location& found) const;

  void find_usable_cells();
  void measure_faces(const std::vector<MeshPoint>& points);
  void find_extent();
  void fill_bins();
  void bound_blocks();

  double radius_;
  bool periodic_;
  std::array<std::int32_t, 2> cells_;
  // These are by point. A periodic mesh has its first column again at the end.
  std::vector<Pair> points_;
  std::vector<Vec> in_space_;
  std::vector<std::array<float, 2>> widths_;
  std::vector<std::uint8_t> usable_;
  std::size_t usable_cells_ = 0;
  double handedness_ = 1;
  Pair low_{}, high_{}, usual_widths_{};

  // An even grid over the extent. Each bin names a cell from which to walk.
  std::array<std::int32_t, 2> bins_{1, 1};
  Pair bins_per_unit_{};
  std::vector<std::array<std::int32_t, 2>> starts_;
  // For when a walk fails: boxes round blocks of cells, then round four of those, and so on up to one.
  std::vector<Tier> tiers_;
};

}  // namespace tidewright::field
