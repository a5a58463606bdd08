// GRIB 1 and 2. The fields of one parameter on one kind of level become an array (member, time, level, y, x)
// with CF's coordinates. It is named as ecCodes does, with the kind: "u@isobaricInhPa". The short name alone
// means the pressure levels or the model levels, or else the only kind there is.
#pragma once

#include "dataset/container.hpp"

namespace tidewright::dataset::grib {

OpenContainer open(platform::Objects& objects, const platform::Object& object, const Purpose& purpose);

}  // namespace tidewright::dataset::grib
