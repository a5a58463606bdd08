// Whether two declarations of units mean the same. They are of a user's own values, as CF or pint spells
// them, and may be of kinds that no wind has.
#pragma once

#include <optional>
#include <string>

namespace tidewright::job {

// Equal text, or a ratio of 1 by UDUNITS. All else differs, and so do units that it does not know.
bool are_same_units(const std::string& one, const std::string& other);
// Or else as the wind's own units are read, where "M" is a metre.
bool are_units_of_axis(const std::string& given, const std::string& axis);
// Whether they are known to measure the same thing.
bool are_convertible(const std::string& one, const std::string& other);
// What a value in `from` is multiplied by to be in `to`. Nothing, unless they measure the same thing.
std::optional<double> ratio_of_units(const std::string& from, const std::string& to);

}  // namespace tidewright::job
