// A mean stands for the middle of its period, and its label may be anywhere in that period.
#pragma once

#include "dataset/cf/times.hpp"

namespace tidewright::dataset::cf {

// `times` were read from `dates`. If the variable is a mean with bounds, this adds those, and moves labels
// that are an end of their period to its middle. It refuses labels that are neither that nor the middle.
Result<> date_means(const Variable& variable, const Array& dates, Times& times);

// Refuses a wind that was converted from a mean in GRIB, and has no bounds. `line` is the key that names its
// labels.
Result<> check_not_gribs_mean(const Variable& variable, const Times& times, const std::string& line);

}  // namespace tidewright::dataset::cf
