#include <immintrin.h>

#include <cstdint>

#define VECTOR_NAME(name, arity) _ZGVeN8##arity##_tidewright_vector_##name

namespace tidewright::field::maths {
namespace {

using Real = double __attribute__((vector_size(64)));
using Word = std::uint64_t __attribute__((vector_size(64)));
using Truth = decltype(Real{} < Real{});

Real fused(Real a, Real b, Real c) { return _mm512_fmadd_pd(a, b, c); }
Real square_root(Real x) { return _mm512_sqrt_pd(x); }
Word product_of_halves(Word a, std::uint64_t b) {
  return Word(_mm512_mul_epu32(__m512i(a), __m512i(b + Word{})));
}
// It comes to the lower half of its lane, and what is above it then means nothing.
Word upper_half(Word a) { return Word(_mm512_shuffle_epi32(__m512i(a), _MM_PERM_CDAB)); }
// Eight loads of pairs are quicker than two gathers.
[[gnu::always_inline]] inline Real look_up(const double* table, Word at, Real& next) {
  std::uint64_t places[8];
  __builtin_memcpy(places, &at, sizeof at);
  asm("" : "+m"(places));  // they are quicker loaded than extracted
  const auto pairs = [&](int i) __attribute__((always_inline)) {
    return _mm512_insertf64x4(
        _mm512_castpd256_pd512(_mm256_loadu2_m128d(table + places[i + 2], table + places[i])),
        _mm256_loadu2_m128d(table + places[i + 6], table + places[i + 4]), 1);
  };
  const __m512d even = pairs(0), odd = pairs(1);
  next = _mm512_unpackhi_pd(even, odd);
  return _mm512_unpacklo_pd(even, odd);
}
unsigned lanes_without(Truth truth) { return _mm512_testn_epi64_mask(__m512i(truth), __m512i(truth)); }
Word widened(const std::uint32_t* from) {
  return Word(_mm512_cvtepu32_epi64(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(from))));
}
void interleaved(Word a, Word b, Word (&both)[2]) {
  both[0] = __builtin_shufflevector(a, b, 0, 8, 1, 9, 2, 10, 3, 11);
  both[1] = __builtin_shufflevector(a, b, 4, 12, 5, 13, 6, 14, 7, 15);
}

}  // namespace
}  // namespace tidewright::field::maths

#include "field/maths/vectors.hpp"

void tidewright::field::maths::begin_randoms_avx512(std::uint64_t seed, std::uint64_t first,
                                                    const std::uint64_t* ids, const std::uint32_t* steps,
                                                    int count, Random* randoms) {
  begin_randoms<4>(seed, first, ids, steps, count, randoms);
}

void tidewright::field::maths::make_normals_avx512(const double* words, int count, double* numbers) {
  make_normals(words, count, numbers);
}
