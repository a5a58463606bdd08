// Arithmetic on whole numbers that the standard library lacks.
#pragma once

#include <cstdint>

namespace tidewright {

// How many pieces of size `piece` it takes to cover `whole`.
constexpr std::uint64_t divide_up(std::uint64_t whole, std::uint64_t piece) {
  return (whole + piece - 1) / piece;
}

// Rounds toward minus infinity. `piece` is positive.
constexpr std::int64_t divide_down(std::int64_t whole, std::int64_t piece) {
  return whole / piece - (whole % piece < 0 ? 1 : 0);
}

// Divides many numbers by the same one, exactly, with a multiplication for each.
class Divisor {
 public:
  explicit constexpr Divisor(std::uint32_t divisor) : reciprocal_(~std::uint64_t{0} / divisor) {}
  constexpr std::uint32_t quotient(std::uint32_t dividend) const {
    return static_cast<std::uint32_t>(__uint128_t{reciprocal_} * (std::uint64_t{dividend} + 1) >> 64);
  }

 private:
  std::uint64_t reciprocal_;
};

}  // namespace tidewright
