// tw::Random. physics.hpp includes this.
#pragma once

#include <cstdint>

#include "maths.hpp"

namespace tidewright {

// In step(), the numbers depend on the job's seed, the trajectory and the step alone.
// In seed(), on the job's seed and the particle's id, so that members start alike.
//
// It is xoroshiro128++ (Blackman and Vigna 2021), begun from Philox4x32-10 (Salmon et al. 2011) of `who` and
// `when` under the key `seed`. Each number takes one word, and no draw branches.
class Random {
 public:
  Random() = default;
  Random(std::uint64_t seed, std::uint64_t who, std::uint64_t when);

  // In [0, 1): a word's top 53 bits. Only AVX-512 converts such an integer, so 52 of them make a number from
  // 1 up, and the last says whether to take off 1 or the double just below. That is exact.
  [[gnu::always_inline]] double uniform() {
    constexpr std::uint64_t one = 0x3ffULL << 52;
    const std::uint64_t word = bits();
    return real(word >> 12 | one) - real(one - (word >> 11 & 1));
  }
  [[gnu::always_inline]] double normal() { return detail::normal_of(real(bits())); }  // mean 0, deviation 1
  [[gnu::always_inline]] std::uint64_t bits() {
    const std::uint64_t first = first_, both = first ^ second_, word = turned(first + second_, 17) + first;
    first_ = turned(first, 49) ^ both ^ both << 21;
    second_ = turned(both, 28);
    return word;
  }

 private:
  [[gnu::always_inline]] static double real(std::uint64_t word) { return __builtin_bit_cast(double, word); }
  [[gnu::always_inline]] static std::uint64_t turned(std::uint64_t word, int by) {
    return word << by | word >> (64 - by);
  }

  std::uint64_t first_, second_;
};

}  // namespace tidewright
