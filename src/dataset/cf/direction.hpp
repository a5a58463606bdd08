// Which way a component of the wind points.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

constexpr const char* up_or_down = "up or down";

// "up" or "down" for the two forms that are certain, if all that it says agrees:
//   - one sign beside one direction: "positive up", "(+ = descent)", "downward is negative";
//   - a direction that names the wind: "upward velocity", "upwelling rate", "(up)".
// It opposes the axis only if all of its words are plain, since it may else speak of an axis or a method.
// Empty if it has no sign, and mentions no direction but its axis's. Anything else is `up_or_down`.
std::string direction_described(const std::string& description, const std::string& axis_positive);

struct Survey;

struct Direction {
  std::string toward;                // where a positive wind blows, such as "up" or "east", if the file says
  std::string sign_of_grib_grid;     // why a wind may lie along a map that it had as GRIB, if it may
  bool is_named_by_iris = false;     // from GRIB: then it is x_wind or y_wind, whichever way it points
  bool is_said_positive_up = false;  // in those words, and not just by a name such as "upward velocity"
  bool may_be_down = false;          // its long_name hints at that, but could not turn an upward wind round
};

// `found` has its grid.
Result<Direction> read_direction(const Variable& variable, const Survey& found);

// 1 if the wind runs along its axis, and -1 if against it, as an upward wind does against depths.
Result<double> direction_of(const Survey& wind, int axis);

// Refuses a horizontal wind that may lie along a map which it had as GRIB.
Result<> check_turned(const Survey& wind, const Request& request);

}  // namespace tidewright::dataset::cf
