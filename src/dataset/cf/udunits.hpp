// UDUNITS parses and converts, but we name the units: its own list is a set of XML files, which every machine
// would need in a known place.
#pragma once

#include <udunits2.h>

#include <memory>
#include <mutex>

namespace tidewright::dataset::cf {

using Unit = std::unique_ptr<ut_unit, decltype(&ut_free)>;
using UnitSystem = std::unique_ptr<ut_system, decltype(&ut_free_system)>;
using Converter = std::unique_ptr<cv_converter, decltype(&cv_free)>;

inline Unit own(ut_unit* unit) { return {unit, ut_free}; }

// The library's parser has global state, so every use of it holds this.
inline std::mutex udunits_mutex;

}  // namespace tidewright::dataset::cf
