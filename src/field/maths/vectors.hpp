// The formulas for a whole register, under the names that x86's vector ABI gives them. avx2.cpp and
// avx512.cpp each include this once, after defining VECTOR_NAME, its types, and:
//
//   fused(), square_root(), look_up(), lanes_without(), product_of_halves(), upper_half(), widened(),
//   interleaved()
#pragma once

#include <cstddef>

#include "field/maths/randoms.hpp"

namespace tidewright::field::maths {
namespace {

constexpr int width = sizeof(Real) / sizeof(double);

bool all_hold(Truth truth) { return lanes_without(truth) == 0; }

template <auto rare, class... Arguments>
[[gnu::noinline]] Real mended(Real results, Truth usual, Arguments... arguments) {
  for (unsigned lanes = lanes_without(usual); lanes != 0; lanes &= lanes - 1) {
    const int lane = __builtin_ctz(lanes);
    results[lane] = rare(arguments[lane]...);
  }
  return results;
}

std::uint64_t two_keys(std::uint64_t key, std::uint64_t round, std::uint64_t increment) {
  return (key + round * increment) << 32 | static_cast<std::uint32_t>(key + (round + 1) * increment);
}

// Philox4x32-10, of which Random123 has no vector form. Each of its words is the lower half of a lane.
template <int chains>
[[gnu::always_inline]] inline void begin_randoms(std::uint64_t seed, std::uint64_t first,
                                                 const std::uint64_t* ids, const std::uint32_t* steps,
                                                 int count, Random* randoms) {
  static_assert(sizeof(Random) == 16 && 32 % (chains * width) == 0);
  for (std::ptrdiff_t lane = 0; lane < count; lane += std::ptrdiff_t{chains} * width) {
    Word counters[chains][4];
#pragma GCC unroll 4
    for (std::ptrdiff_t n = 0; n < chains; ++n) {
      Word(&c)[4] = counters[n];
      __builtin_memcpy(&c[0], &ids[lane + n * width], sizeof(Word));
      c[0] += first, c[1] = upper_half(c[0]), c[2] = widened(&steps[lane + n * width]), c[3] = Word{};
    }
#pragma GCC unroll 10
    for (std::uint64_t round = 0; round < 10; ++round) {
#pragma GCC unroll 4
      for (Word(&c)[4] : counters) {
        Word a = product_of_halves(c[0], 0xD2511F53), b = product_of_halves(c[2], 0xCD9E8D57);
        if constexpr (width == 8) {  // whose processors take three operands at once
          c[0] = upper_half(b) ^ c[1] ^ (seed + round * 0x9E3779B9);
          c[2] = upper_half(a) ^ c[3] ^ ((seed >> 32) + round * 0xBB67AE85);
        } else {
          // A product's upper half goes into this round and its lower into the next, so one operation keys
          // both.
          if (round % 2 == 0)
            b ^= two_keys(seed, round, 0x9E3779B9), a ^= two_keys(seed >> 32, round, 0xBB67AE85);
          c[0] = upper_half(b) ^ c[1], c[2] = upper_half(a) ^ c[3];
        }
        c[1] = b, c[3] = a;
      }
    }
#pragma GCC unroll 4
    for (std::ptrdiff_t n = 0; n < chains; ++n) {
      const Word(&c)[4] = counters[n];
      Word states[2];
      interleaved(c[1] << 32 | (c[0] & 0xffffffff), c[3] << 32 | (c[2] & 0xffffffff), states);
      __builtin_memcpy(static_cast<void*>(&randoms[lane + n * width]), &states[0], sizeof(Word));
      __builtin_memcpy(static_cast<void*>(&randoms[lane + n * width + width / 2]), &states[1], sizeof(Word));
    }
  }
}

}  // namespace
}  // namespace tidewright::field::maths

#include "field/maths/formulas.hpp"

namespace tidewright::field::maths {

#define DEFINE(name, arity, parameters, ...) \
  extern "C" Real VECTOR_NAME(name, arity) parameters { return whole_##name(__VA_ARGS__); }
TIDEWRIGHT_FORMULAS(DEFINE, Real)

}  // namespace tidewright::field::maths
