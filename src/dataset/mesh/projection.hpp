// From a map's x and y to longitude and latitude. PROJ's last bits depend on the machine, so it is asked only
// when a job is read, for a coarse table. Nodes interpolate that with fixed maths, and need no PROJ.
#pragma once

#include "dataset/mesh/sheet.hpp"

namespace tidewright::dataset {

// For MeshSource::map. `projection` is a PROJ string or WKT, and `metres` what a unit of the axes amounts to.
// The error's message goes on from "its projection".
Result<std::vector<field::Vec>> tabulate_map(const std::string& projection,
                                             const std::array<std::vector<double>, 2>& axes, double metres);

// The error's message goes on likewise. A WKT tells even if PROJ does not know its method.
Result<bool> is_of_an_ellipsoid(const std::string& projection);

// For a sheet of axes whose source has a map: moves its points to the Earth, to within 2 cm.
void unproject(Sheet& sheet);

}  // namespace tidewright::dataset
