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

class Likeness;

// Joined files are read as if they were one. It fails if the file has a roll, and does not answer to it.
OpenContainer open(platform::Objects& objects, const field::File& file, const Purpose& purpose);
// For `submit`, and a file that is not joined. Most of its fields may be presumed, so it gives the file a
// roll. Once the values of such a field have been asked for, the container's pin() fails.
OpenContainer open_by_likeness(platform::Objects& objects, field::File& file, const Purpose& purpose,
                               Likeness& likeness);

// Where a field belongs.
struct Place {
  std::string parameter;  // with its kind of level
  double member = 0, time = 0, level = 0;
};

// Of the fields of those variables. There may be no likeness.
Result<std::vector<Place>> places_in(platform::Objects& objects, const platform::Object& file,
                                     const std::vector<std::string>& variables, Likeness* likeness);

}  // namespace tidewright::dataset::grib
