// Numbers of any width, one after another, each with its highest bit first.
#pragma once

#include "dataset/grib/octets.hpp"

namespace tidewright::dataset::grib {

// Beyond the end there are zeros.
class Bits {
 public:
  static constexpr std::uint64_t width_max = 56;

  explicit Bits(ByteView bytes, std::uint64_t first_byte = 0) : bytes_(bytes), at_(8 * first_byte) {}

  // The next width_max bits or a few more, from the top down, and then zeros.
  [[gnu::always_inline]] std::uint64_t peek() const {
    const std::uint64_t first = at_ / 8;
    std::uint64_t word = 0;
    if (first + sizeof word <= bytes_.size()) [[likely]]
      word = __builtin_bswap64(load<std::uint64_t>(bytes_.data() + first));
    else if (const std::size_t left = bytes_.size() - first; first < bytes_.size())
      word = number_in(bytes_, first, left) << (64 - 8 * left);
    return word << at_ % 8;
  }
  [[gnu::always_inline]] void skip(std::uint64_t bits) { at_ += bits; }
  [[gnu::always_inline]] std::uint64_t take(std::uint64_t bits) {
    const std::uint64_t number = peek() >> 1 >> (63 - bits);
    skip(bits);
    return number;
  }
  [[gnu::always_inline]] bool has_overrun() const { return at_ > 8 * bytes_.size(); }

 private:
  ByteView bytes_;
  std::uint64_t at_;
};

}  // namespace tidewright::dataset::grib
