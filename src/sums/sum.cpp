#include "sums/sum.hpp"

#include <cmath>

namespace tidewright::sums {

double Sum::value() const {
  __int128 whole = 0;
  for (const std::int64_t digit : digits) whole = whole * (1 << digit_bits) + digit;
  return std::ldexp(static_cast<double>(whole),
                    static_cast<int>(top - place_of_one - (places - 1)) * digit_bits);
}

}  // namespace tidewright::sums
