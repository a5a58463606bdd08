// From the numbers in a file to floats, by CF's attributes: scale, offset, fill values and valid range.
#pragma once

#include "field/netcdf/dataset.hpp"

namespace tidewright::field::netcdf {

class Packing {
 public:
  static bool is_numeric(const Array& array);
  // Unpacked values are multiplied by `factor`.
  Packing(const Array& array, double factor);

  // Whatever is missing or infinite becomes one and the same NaN. Floats may be unpacked in place.
  void unpack(const std::byte* raw, std::size_t count, float* to) const;

 private:
  template <class Raw>
  void unpack_as(const std::byte* raw, std::size_t count, float* to) const;

  int type_;
  double scale_, offset_;
  std::vector<double> missing_;  // these three are in packed units
  double valid_min_, valid_max_;
};

}  // namespace tidewright::field::netcdf
