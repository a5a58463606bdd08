// Whether a variable's longitudes and latitudes are its own two axes, or must be given point by point.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

// A curvilinear grid, a map or a rotated pole.
struct Curved {
  // Arrays of the same file that span the grid, in metres if it is flat. Both are empty if it has none.
  std::string longitudes, latitudes;
  std::string
      rival;  // another that it names, and that has other values. Then it is not known which are its own
  std::vector<double> samples;   // of those, by which grids are told apart without reading them whole
  std::string mapping;           // CF's name for the projection, if any
  std::vector<double> pole;      // as in field::MeshSource, if the file gives a rotated one
  std::string projection;        // a map's, for PROJ, if the file or the job says enough
  bool is_flattened = false;     // by the parameters of its mapping
  bool is_map = false;           // its own axes are in metres
  bool says_which_is_x = false;  // by more than the order of its dimensions
  // If the file follows SGRID: its coordinates, and the variable's padding along x and y, or none at the
  // nodes.
  struct Sgrid {
    std::vector<std::string> node_coordinates, face_coordinates;
    std::array<std::optional<std::int32_t>, 2> padding;
  };
  std::optional<Sgrid> sgrid;

  bool has_the_points_of(const Curved& other) const;
};

// Refuses an array of points that is not the same all along one of its dimensions.
Result<> check_fixed(const Variable& variable, const Array& points, const std::string& dimension);

// Nothing for a grid whose axes say it all.
Result<std::optional<Curved>> find_curved(const Variable& variable);

}  // namespace tidewright::dataset::cf
