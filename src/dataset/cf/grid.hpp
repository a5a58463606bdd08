// From the coordinates of a variable to the field's grid, and whether others lie on that same grid.
#pragma once

#include "dataset/cf/survey.hpp"
#include "field/description.hpp"

namespace tidewright::dataset::cf {

// Sets the axes, the rings, the radius and z_positive.
Result<> describe_grid(const Survey& first, double radius, field::Description& field);

bool same_points(const Coordinate& a, const Coordinate& b);

// A scalar may have a single level where the wind has many. Files of one variable are held to one
// direction too.
Result<> check_same_grid(const Survey& first, const Survey& other, bool is_scalar);

// If each gives its only level as a single number.
Result<> check_same_lone_level(const Survey& first, const Survey& other);

// Variable::to_grid_units, for the wind along one axis, but for its direction.
Result<double> wind_to_grid_units(const Survey& wind, int axis, const field::Description& field);

}  // namespace tidewright::dataset::cf
