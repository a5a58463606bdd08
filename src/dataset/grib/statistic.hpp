// Whether a field holds its parameter, or only something about it. ecCodes names both alike.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "dataset/array.hpp"

namespace tidewright::dataset::grib {

struct Statistic {
  std::string key;  // that shows it, with its value. Empty for the parameter itself, or a mean of it
  bool is_over_time = false;  // as a sum or a maximum is, whose series may begin with a plain value

  void serialize(auto& archive) { archive(key, is_over_time); }
};

// `values_of` gives a key's values, or none if the message lacks it. Only listed codes pass for the
// parameter.
Statistic statistic_of(const std::function<std::vector<double>(const char*)>& values_of);

// The same for any format, by what CF, cfgrib or THREDDS say: the attribute that shows it, with its value.
// Empty if each has a listed value.
std::string statistic_in_attributes(const Array& array);

}  // namespace tidewright::dataset::grib
