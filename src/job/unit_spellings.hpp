// Units of a user's own values, as CF or pint spells them. They may be of kinds that no wind has.
#pragma once

#include <optional>
#include <string>

namespace tidewright::job {

// What a number in `from` must be multiplied by, if they are known to measure the same thing.
std::optional<double> ratio_of_units(const std::string& from, const std::string& to);
// Of two units that are both called degrees, whether they are known to differ: in their scale of temperature,
// or as west does from east.
bool are_other_degrees(const std::string& given, const std::string& needed);

}  // namespace tidewright::job
