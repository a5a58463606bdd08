// The SGRID conventions, by which a file says where in a cell each variable lies.
#pragma once

#include "dataset/container.hpp"

namespace tidewright::dataset::cf {

struct Topology {
  struct Along {
    int axis = 0;
    // Nothing at the nodes. At the centres: how many of them lie before the first node.
    std::optional<std::int32_t> padding;
  };

  std::map<std::string, Along> dimensions;
  std::vector<std::string> node_coordinates, face_coordinates;  // x and y, or none
};

// The one that the variable names, or else the file's only one. Nothing, unless it has two of the variable's
// dimensions: tools that rename those leave it behind.
std::optional<Topology> find_topology(const Container& container, const Array& variable);

}  // namespace tidewright::dataset::cf
