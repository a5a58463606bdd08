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

// With AVX2, one operation keys two rounds: a product's upper half goes into this one, and its lower into the
// next. AVX-512 takes three operands at once, and has no need.
constexpr std::uint32_t rounds_a_key = width == 8 ? 1 : 2;

[[gnu::always_inline]] inline void make_keys(std::uint32_t first, std::uint32_t increment, Word (&keys)[10]) {
  using Halves = std::uint32_t __attribute__((vector_size(sizeof(Word))));
  Word key = (std::uint64_t{first} << 32 | (first + (rounds_a_key - 1) * increment)) + Word{};
#pragma GCC unroll 10
  for (std::uint32_t round = 0; round < 10; round += rounds_a_key) {
    keys[round] = key;
    key = Word(Halves(key) + rounds_a_key * increment);
    asm("" : "+v"(key));
  }
}

// Philox4x32-10, of which Random123 has no vector form. Each of its words is the lower half of a lane.
template <int chains>
[[gnu::always_inline]] inline void begin_randoms(std::uint64_t seed, std::uint64_t first,
                                                 const std::uint64_t* ids, const std::uint32_t* steps,
                                                 int count, Random* randoms) {
  static_assert(sizeof(Random) == 16 && 32 % (chains * width) == 0);
  Word all_keys[2][10], (*keys)[10] = all_keys;
  make_keys(seed, 0x9E3779B9, keys[0]), make_keys(seed >> 32, 0xBB67AE85, keys[1]);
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
        if constexpr (rounds_a_key == 1) {
          c[0] = upper_half(b) ^ c[1] ^ keys[0][round], c[2] = upper_half(a) ^ c[3] ^ keys[1][round];
        } else {
          if (round % 2 == 0) b ^= keys[0][round], a ^= keys[1][round];
          c[0] = upper_half(b) ^ c[1], c[2] = upper_half(a) ^ c[3];
        }
        c[1] = b, c[3] = a;
        // Or the compiler would mix the chains' rounds, load the keys early, and run out of registers.
        asm volatile("" : "+v"(c[0]), "+v"(c[1]), "+v"(c[2]), "+v"(c[3]), "+r"(keys));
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

namespace {

// A fifth of all registers have a rare word, so one loop takes the whole batch's.
[[gnu::always_inline]] inline void make_normals(const double* words, int count, double* numbers) {
  std::uint64_t rare_lanes = 0;
  for (int lane = 0; lane < count; lane += width) {
    Real these;
    __builtin_memcpy(&these, &words[lane], sizeof these);
    Truth usual{};
    these = normal_formula(usual, these);
    __builtin_memcpy(&numbers[lane], &these, sizeof these);
    rare_lanes |= std::uint64_t{lanes_without(usual)} << lane;
  }
  for (; rare_lanes != 0; rare_lanes &= rare_lanes - 1)
    numbers[__builtin_ctzll(rare_lanes)] = rare::normal(words[__builtin_ctzll(rare_lanes)]);
}

}  // namespace

#define DEFINE(name, arity, parameters, ...) \
  extern "C" Real VECTOR_NAME(name, arity) parameters { return whole_##name(__VA_ARGS__); }
TIDEWRIGHT_FORMULAS(DEFINE, Real)

}  // namespace tidewright::field::maths
