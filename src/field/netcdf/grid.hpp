// From the coordinates of a variable to the field's grid, and whether others lie on that same grid.
#pragma once

#include "field/netcdf/survey.hpp"

namespace tidewright::field::netcdf {

// Sets the axes, the radius and z_positive.
Result<> describe_grid(const Survey& first, double radius, Description& field);

// A scalar may have a single level where the wind has many.
Result<> check_same_grid(const Survey& first, const Survey& other, bool is_scalar);

// Variable::to_grid_units, for the wind along one axis.
Result<double> wind_to_grid_units(const Survey& wind, int axis, const Description& field);

}  // namespace tidewright::field::netcdf
