// Longitude and latitude, in degrees, and what happens at the poles.
#pragma once

#include "field/description.hpp"

namespace tidewright::field {

bool circles_the_globe(const Description& field);

// The first and last rows of the grid; or -90 and 90, where a row that circles the globe is within
// a cell of its pole. The cap beyond such a row is interpolated across the pole.
std::array<double, 2> latitudes_covered(const Description& field);

}  // namespace tidewright::field
