// A horizontal grid that is given point by point: a curvilinear one, a map, or the corners of a C-grid.
// The job says only how its points are found. A node reads them before it traces.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "field/files.hpp"

namespace tidewright::field {

class Locator;

struct MeshPoint {
  double x = 0, y = 0;  // degrees east and north, on a sphere. NaN if the files do not say where it is
  // On a C-grid: the faces that begin at this corner, if a mask closes them.
  bool u_closed = false, v_closed = false;
};

// One number for each point.
struct MeshArray {
  File file;
  Format format = Format::netcdf;
  std::string name;
  bool is_transposed = false;  // y varies fastest
  std::optional<std::uint8_t>
      repeated_along;  // the dimension that is neither x nor y, unless it is the first

  void fields(auto& visit) {
    visit(1, file);
    visit(2, format);
    visit(3, name);
    visit(4, is_transposed);
    visit(5, repeated_along);
  }
};

// A tripolar fold that the rows reach: point i of the last row is point column_sum - i of an earlier one, or
// itself. Here and in MeshSource::fold, columns go round if the mesh does. If not, some may have no such
// point.
struct ClosedFold {
  std::int32_t column_sum = 0;
  std::int32_t rows_back = 0;  // 0 or 1

  void fields(auto& visit) {
    visit(1, column_sum);
    visit(2, rows_back);
  }
};

// Where the points come from, and what is done to them, in this order.
struct MeshSource {
  std::vector<MeshArray> arrays;            // x and y; or if there are none,
  std::array<std::vector<double>, 2> axes;  // every pair of these
  std::vector<double> pole;                 // a rotated one's longitude and latitude, and the true one's x
  // If the axes are a map's: the unit vectors at a square of points that spans them evenly, x fastest.
  std::vector<std::array<double, 3>> map;
  bool are_centres = false;       // the corners lie between them
  std::optional<MeshArray> mask;  // of the centres: 0 on land
  // So that a seam lies between the last column and the first, and a fold at the last row.
  bool swaps_axes = false, reverses_rows = false;
  std::int32_t first_column = 0;  // that is kept
  // If the rows stop short of a tripolar fold, one is added across it. Its point i is point fold - i of the
  // last.
  std::optional<std::int32_t> fold;
  std::optional<ClosedFold> closed_fold;
  bool repeats_first_row = false;  // after the last, if it goes round along y
  std::int32_t first_row = 0;      // that is kept, if it does

  bool has_added_row() const { return fold || repeats_first_row; }

  void fields(auto& visit) {
    visit(1, arrays);
    visit(2, axes);
    visit(3, pole);
    visit(4, map);
    visit(5, are_centres);
    visit(6, mask);
    visit(7, first_column);
    visit(8, fold);
    visit(9, swaps_axes);
    visit(10, reverses_rows);
    visit(11, closed_fold);
    visit(12, repeats_first_row);
    visit(13, first_row);
  }
};

struct Mesh {
  enum class Winds : std::uint8_t {
    east_and_north,  // at the points
    along_the_grid,  // at the points
    through_faces,   // a C-grid. Point (i, j) holds the west and south faces of cell (i, j), and its scalars
  };

  Winds winds = Winds::east_and_north;
  std::string origin;  // how it was found, in words
  MeshSource source;
  std::uint64_t hash = 0;  // of the points that `submit` found, so that no node traces on others
  // The square of the second eccentricity, if winds lie along a map of an ellipsoid.
  std::optional<double> oblateness;
  // Null until the points are read. All copies of the mesh share it.
  std::shared_ptr<std::shared_ptr<const Locator>> locator =
      std::make_shared<std::shared_ptr<const Locator>>();

  void fields(auto& visit) {
    visit(1, winds);
    visit(2, origin);
    visit.retired(3);
    visit(4, source);
    visit(5, hash);
    visit(6, oblateness);
  }
};

}  // namespace tidewright::field
