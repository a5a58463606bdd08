// GRIB 1 and 2. The fields of one parameter on one kind of level become an array (member, time, level, y, x)
// with CF's coordinates. It is named as ecCodes does, with the kind: "u@isobaricInhPa". The short name alone
// means the pressure levels or the model levels, or else the only kind there is.
#pragma once

#include "dataset/container.hpp"

namespace tidewright::dataset::grib {

// Attributes that a parameter has even if it cannot be read. The first is followed by a kind of level, and
// gives the least and the greatest. The second is "u" for "100u".
constexpr std::string_view levels_on = "GRIB levels on ";
// Of a parameter whose bare name means its levels aloft, if there is a "name@surface" too.
constexpr const char* also_on_surface = "GRIB also on surface";
constexpr char level_of[] = "GRIB level of";
// The key which shows that some of its fields are only a statistic of the parameter, such as its spread.
constexpr char statistic_key[] = "GRIB statistic";

// Several files are read as if they were one.
OpenContainer open(platform::Objects& objects, std::vector<platform::Object> files, const Purpose& purpose);

// Where a field belongs.
struct Place {
  std::string parameter;  // with its kind of level
  double member = 0, time = 0, level = 0;
};

// Of the fields of those variables.
Result<std::vector<Place>> places_in(platform::Objects& objects, const platform::Object& file,
                                     const std::vector<std::string>& variables);

}  // namespace tidewright::dataset::grib
