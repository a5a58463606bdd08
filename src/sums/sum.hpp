// A sum of doubles whose bits do not depend on the order of its terms, and that needs no scale.
//
// Every term is cut into digits of 24 bits, at the same powers of two. The sum adds up each place apart,
// in integers, and keeps the three highest places that any term has reached. Nothing carries from one
// place to the next, so a place that is dropped is dropped whole, whenever that happens. Each term is
// then good to 2^-48 of the largest. The idea is from Demmel and Nguyen, "Parallel reproducible
// summation" (2015).
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace tidewright::sums {

// With terms below this, and fewer than 2^39 of them, nothing overflows.
constexpr double term_max = 1e250;

struct Sum {
  static constexpr int digit_bits = 24, places = 3;
  static constexpr std::int64_t place_of_one = 45;  // so that no double has a place below 1

  std::int64_t top = 0;                       // the highest place; 0 while every term was zero
  std::array<std::int64_t, places> digits{};  // from that place down

  static Sum of_ones(std::int64_t count) { return count == 0 ? Sum{} : Sum{place_of_one, {count}}; }
  // The term is finite.
  static Sum of(double term) { return term == 0 ? Sum{} : of_nonzero(term); }
  // It has no branches, so that a loop over lanes can be made of vectors.
  [[gnu::always_inline]] static Sum of_nonzero(double term) {
    const auto bits = std::bit_cast<std::uint64_t>(term);
    const std::uint64_t exponent = bits >> 52 & 0x7ff, is_normal = (exponent + 0x7ff) >> 11;
    const std::uint64_t mantissa = (bits & ((1ULL << 52) - 1)) | is_normal << 52;
    const std::uint64_t leading = exponent + 1 - is_normal - 1023 + digit_bits * place_of_one;
    // The leading bit, which is bit 52, goes to its place within the first digit.
    const std::uint64_t place = static_cast<std::uint32_t>(leading) / digit_bits,
                        shift = leading - place * digit_bits;
    const auto digit = [sign = -(bits >> 63)](std::uint64_t size) {
      return static_cast<std::int64_t>(((size & ((1 << digit_bits) - 1)) ^ sign) - sign);
    };
    return {static_cast<std::int64_t>(place),
            {digit(mantissa >> (52 - shift)), digit(mantissa >> (52 - digit_bits - shift)),
             digit(mantissa << shift >> (52 - 2 * digit_bits))}};
  }

  Sum& operator+=(Sum other) {
    if (other.top == top) [[likely]] {
#pragma GCC unroll 3
      for (int i = 0; i < places; ++i)
        static_cast<void>(__builtin_add_overflow(digits[i], other.digits[i], &digits[i]));
      return *this;
    }
    if (other.top > top) std::swap(*this, other);
    for (std::int64_t place = top - other.top, i = 0; place < places; ++place, ++i)
      static_cast<void>(
          __builtin_add_overflow(digits[place], other.digits[i], &digits[place]));  // damage may wrap
    return *this;
  }
  bool is_sound() const { return top >= 0 && top < 2 * place_of_one; }
  double value() const;  // to the nearest
  bool operator==(const Sum&) const = default;
};

}  // namespace tidewright::sums
