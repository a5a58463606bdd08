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
  static Sum of(double term) {
    if (term == 0) return {};
    const auto bits = std::bit_cast<std::uint64_t>(term);
    const int exponent = static_cast<int>(bits >> 52 & 0x7ff);
    const std::uint64_t mantissa = (bits & ((1ULL << 52) - 1)) | (exponent > 0 ? 1ULL << 52 : 0);
    const int leading = std::max(exponent, 1) - 1023 + digit_bits * static_cast<int>(place_of_one);
    // The leading bit goes to its place within the first digit, which is bits 48 to 71.
    const auto window = (static_cast<unsigned __int128>(mantissa) << (leading % digit_bits)) >> 4;
    const auto digit = [&](int place) {
      const auto size = static_cast<std::int64_t>(window >> (place * digit_bits)) & ((1 << digit_bits) - 1);
      return term < 0 ? -size : size;
    };
    return {leading / digit_bits, {digit(2), digit(1), digit(0)}};
  }

  Sum& operator+=(Sum other) {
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
