// Unpacks the GRIB fields that the large archives hold, with no trip to a helper: simple packing in both
// editions, complex packing, and CCSDS. The floats have the same bits as those that ecCodes gives.
#pragma once

#include "base/bytes.hpp"

namespace tidewright::dataset::grib {

// Writes the floats of a message with one field of that size. False if the message is in any way unusual: if
// it has another packing, missing values, only one value, or a flaw. It is then left to ecCodes.
bool unpack_usual(ByteView message, std::span<float> to);

}  // namespace tidewright::dataset::grib
