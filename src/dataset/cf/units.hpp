// Units of length, time and pressure, in CF's grammar: "m s**-1", "cm/s", "millibars", "hPa h-1".
#pragma once

#include <optional>
#include <string>

namespace tidewright::dataset::cf {

// What a value in `from` is multiplied by to be in `to`. Nothing if they cannot be converted.
std::optional<double> conversion(const std::string& from, const std::string& to);
// Likewise, to `to` a second.
std::optional<double> conversion_to_rate(const std::string& from, const std::string& to);
// Whether they are made of lengths, times and pressures, as we spell those.
bool is_known_unit(const std::string& units);

}  // namespace tidewright::dataset::cf
