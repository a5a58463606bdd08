// Ring grids: HEALPix and reduced Gaussian grids. Their points are evenly spaced along rings of latitude, and
// the files number them along one dimension of cells.
//
// The field's axes are those of a rectilinear grid, with a row for each ring and as many columns as the
// longest ring has points. Its slabs are ranges of cells along x, with one point along y. A brick gathers the
// points that lie around its columns, and spreads them over those: see ring_parts.hpp and spread.hpp.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace tidewright::field {

struct Rings {
  static constexpr std::int32_t nside_max = 8192, ring_points_max = 4 * nside_max;

  std::vector<std::int32_t> starts;  // the points before each ring, from the north, and then all of them
  std::int32_t nside = 0;            // 0 unless it is HEALPix
  bool is_nested = false;            // if not, cells are numbered ring after ring

  static Rings healpix(std::int32_t nside, bool is_nested);
  static Rings gaussian(std::span<const std::int32_t> points_from_north);

  std::int32_t cells() const { return starts.back(); }
  std::int32_t rows() const { return static_cast<std::int32_t>(starts.size()) - 1; }
  std::int32_t longest() const;
  // Rows count from the south, as along the field's axis.
  std::int32_t start_of(std::int32_t row) const { return starts[rows() - 1 - row]; }
  std::int32_t points_in(std::int32_t row) const { return start_of(row - 1) - start_of(row); }
  // Whether its point 0 lies half a step east of Greenwich, and not on it.
  bool is_shifted(std::int32_t row) const;
  std::string name() const;

  struct Point {
    std::int32_t row, along;
  };
  Point point_of(std::int32_t cell) const;
  double longitude_of(Point point) const;

  bool operator==(const Rings&) const = default;
  void fields(auto& visit) {
    visit(1, starts);
    visit(2, nside);
    visit(3, is_nested);
  }
};

// In degrees, from the south.
std::vector<double> healpix_latitudes(std::int32_t nside);

// From `first` up to `end`.
struct Interval {
  std::int32_t first = 0, end = 0;

  std::int32_t size() const { return end - first; }
};

// Its size is not positive if they have none.
inline Interval overlap(Interval a, Interval b) {
  return {std::max(a.first, b.first), std::min(a.end, b.end)};
}

// Some points of each of successive rows. They count on round the ring, and may be negative.
struct Patch {
  std::int32_t first_row = 0;
  std::vector<Interval> points;

  Interval rows() const { return {first_row, first_row + static_cast<std::int32_t>(points.size())}; }
  Interval in(std::int32_t row) const { return points[row - first_row]; }
};

// Reorders the values of some nested cells, which are `stride` apart, so that neighbours along a ring mostly
// follow each other. Slabs are kept so. Cells in any other order stay as they are.
void line_up(const Rings& rings, Interval cells, float* values, std::ptrdiff_t stride);

// Neighbours along a ring, eastward, that follow each other once they are lined up.
struct RingRun {
  std::int32_t row, point, count;
  std::int32_t place;  // of the first, among those values
};

// What those cells have of the patch, in an order that depends on nothing else.
std::vector<RingRun> runs_of(const Rings& rings, Interval cells, const Patch& patch);
// The ranges of `range_cells` each that have any of it, by their numbers and ascending.
std::vector<std::int32_t> ranges_in(const Rings& rings, std::int32_t range_cells, const Patch& patch);
// The rows that those cells reach into.
Interval rows_of(const Rings& rings, Interval cells);
// A cell that is near their middle on the globe.
std::int32_t middle_of(const Rings& rings, Interval cells);

}  // namespace tidewright::field
