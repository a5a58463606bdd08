// Tells an undeclared mark for missing values from a flux, by the map's extreme values.
#pragma once

#include <cstdint>
#include <optional>

namespace tidewright::job::flux {

// Of the values of one sign.
struct Extreme {
  double size = 0, next = 0;  // the greatest, and the greatest that differs from it
  std::uint64_t count = 0;    // of the first

  void add(double other, std::uint64_t times = 1) {
    if (other > size)
      *this = {other, size, times};
    else if (other == size)
      count += times;
    else if (other > next)
      next = other;
  }
  void add(const Extreme& other) { add(other.size, other.count), add(other.next, 0); }
};

// The mark, if either extreme is one. A value of 1 is at least `rate`, in kg m-2 s-1.
std::optional<double> mark_among(const Extreme& negative, const Extreme& positive, double rate);

}  // namespace tidewright::job::flux
