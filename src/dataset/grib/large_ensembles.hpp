// GRIB 2's product templates 4.117 and 4.118 are 4.1 and 4.11 with four octets for the member, and four for
// the number of members. Older ecCodes lack them. So the member is read here, and ecCodes is shown the older
// template in their place.
#pragma once

#include <optional>

#include "base/bytes.hpp"

namespace tidewright::dataset::grib {

// These take a message with one field, or its header, and give nothing unless it has one of those templates.
std::optional<double> member_of_large_ensemble(ByteView message);
std::optional<Bytes> with_small_ensemble(ByteView message);

}  // namespace tidewright::dataset::grib
