// Whether a variable's longitudes and latitudes are its own two axes, or must be given point by point.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

// A curvilinear grid, a map or a rotated pole.
struct Curved {
  std::string longitudes, latitudes;  // arrays of the same file that span the grid; both empty if it has none
  std::vector<double> samples;        // of those, by which grids are told apart without reading them whole
  std::string mapping;                // CF's name for the projection, if any
  std::vector<double> pole;           // the longitude and latitude of a rotated one, if the file gives them
  bool is_map = false;                // its own axes are in metres

  bool has_the_points_of(const Curved& other) const;
};

// Nothing for a grid whose axes say it all.
Result<std::optional<Curved>> find_curved(const Variable& variable);

}  // namespace tidewright::dataset::cf
