// Which way a vertical wind points, if only its long_name tells.
#pragma once

#include <string>

namespace tidewright::dataset::cf {

constexpr const char* up_or_down = "up or down";

// "up" or "down" for the two forms that are certain, if all that it says agrees:
//   - one sign beside one direction: "positive up", "(+ = descent)", "downward is negative";
//   - a direction that names the wind: "upward velocity", "upwelling rate", "(up)".
// It opposes the axis only if all of its words are plain, since it may else speak of an axis or a method.
// Empty if it has no sign, and mentions no direction but its axis's. Anything else is `up_or_down`.
std::string direction_described(const std::string& description, const std::string& axis_positive);

}  // namespace tidewright::dataset::cf
