// A mean stands for the middle of its period, and its label may be anywhere in that period.
#pragma once

#include "dataset/cf/times.hpp"

namespace tidewright::dataset::cf {

// xarray drops the attribute `bounds` when a coordinate is replaced, and keeps the array. Null if there is
// none.
const Array* bounds_of(const Variable& variable, const Array& coordinate);

// Two bounds for each place `along` a dimension, or nothing. xarray turns and masks bounds as it does the
// wind, and repeats them along its other dimensions, so the copies that are read must agree.
Result<std::vector<double>> pairs_in(const Variable& variable, const Array& bounds, const Dimension* along);

// The times as they are labelled, with any bounds as their `means`, whether or not it says that it is a mean.
// There must be a time_coordinate().
Result<Times> read_labels_and_bounds(const Variable& variable, bool may_be_empty = false);

// `times` were read from `dates`. If the variable is a mean with bounds, this adds those, and moves labels
// that are an end of their period to its middle. It refuses labels that are neither that nor the middle.
Result<> date_means(const Variable& variable, const Array& dates, Times& times);

// By `cdo shifttime`, after which a label may be right and its bounds wrong.
bool were_times_shifted(const Variable& variable);

// Refuses a wind that was converted from a mean in GRIB, and has no bounds. `line` is the key that names its
// labels.
Result<> check_not_gribs_mean(const Variable& variable, const Times& times, const std::string& line);

}  // namespace tidewright::dataset::cf
