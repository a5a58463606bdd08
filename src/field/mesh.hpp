// A horizontal grid that is given point by point: a curvilinear one, a map, or the corners of a C-grid.
// The job carries it, so where a position lies can be found without any of the field's values.
#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.hpp"

namespace tidewright::field {

class Locator;

struct MeshPoint {
  double x = 0, y = 0;  // degrees east and north, on a sphere. NaN if the files do not say where it is
  // On a C-grid: the faces that begin at this corner, if a mask closes them.
  bool u_closed = false, v_closed = false;
};

struct Mesh {
  enum class Winds : std::uint8_t {
    east_and_north,  // at the points
    along_the_grid,  // at the points
    through_faces,   // a C-grid. Point (i, j) holds the west and south faces of cell (i, j), and its scalars
  };

  // Each coordinate is a whole number of `quantum`, less what three neighbours predict, as a varint.
  struct Packed {
    double quantum = 0;
    std::string coordinates;
    Bytes flags;

    void fields(auto& visit) {
      visit(1, quantum);
      visit(2, coordinates);
      visit(3, flags);
    }
  };

  // Made when it is first needed, and shared by all copies of the mesh.
  struct Cache {
    std::once_flag once;
    std::shared_ptr<const Locator> locator;
  };

  Winds winds = Winds::east_and_north;
  std::string origin;  // how it was found, in words
  Packed packed;
  std::shared_ptr<Cache> cache = std::make_shared<Cache>();

  // The points are in rows of `columns`. They move by up to 4 mm on the Earth, or 2^-40 of a flat grid.
  void set_points(const std::vector<MeshPoint>& points, std::size_t columns, bool on_sphere);
  std::vector<MeshPoint> points(std::size_t columns) const;

  void fields(auto& visit) {
    visit(1, winds);
    visit(2, origin);
    visit.compressed(3, packed);
  }
};

}  // namespace tidewright::field
