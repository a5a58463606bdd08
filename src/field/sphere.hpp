// Longitude and latitude, in degrees, and what happens at the poles.
#pragma once

#include "field/description.hpp"
#include "field/maths.hpp"
#include "field/real.hpp"

namespace tidewright::field {

bool circles_the_globe(const Description& field);

// The first and last rows of the grid; or -90 and 90, where a row that circles the globe is within
// a cell of its pole. The cap beyond such a row is interpolated across the pole.
std::array<double, 2> latitudes_covered(const Description& field);

// A step that samples nearer a pole than this is taken on the polar plane.
constexpr double polar_latitude = 82;

// Brings a latitude beyond a pole down the far side. Says whether it did: east and north then turn round.
bool fold_over_pole(Vec& position);

#include "field/sphere_formulas.hpp"

}  // namespace tidewright::field
