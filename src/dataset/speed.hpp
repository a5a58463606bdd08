// A guess at how fast the wind crosses cells, from a few slabs of one snapshot.
#pragma once

#include "field/description.hpp"

namespace tidewright::dataset {

// Description::speed_max, in cells a second.
Result<field::Vec> estimate_speed_max(platform::Objects& objects, const field::Description& field,
                                      std::uint32_t snapshot);

}  // namespace tidewright::dataset
