#include <immintrin.h>

#include <cstdint>

#define VECTOR_NAME(name, arity) _ZGVdN4##arity##_tidewright_vector_##name

namespace tidewright::field::maths {
namespace {

using Real = double __attribute__((vector_size(32)));
using Word = std::uint64_t __attribute__((vector_size(32)));
using Truth = decltype(Real{} < Real{});

Real fused(Real a, Real b, Real c) { return _mm256_fmadd_pd(a, b, c); }
Real square_root(Real x) { return _mm256_sqrt_pd(x); }
Word product_of_halves(Word a, std::uint64_t b) {
  return Word(_mm256_mul_epu32(__m256i(a), __m256i(b + Word{})));
}
// It comes to the lower half of its lane, and what is above it then means nothing.
Word upper_half(Word a) { return Word(_mm256_shuffle_epi32(__m256i(a), _MM_PERM_CDAB)); }
Real look_up(const double* table, Word at, Real& next) {
  const __m256d even = _mm256_loadu2_m128d(table + at[2], table + at[0]),
                odd = _mm256_loadu2_m128d(table + at[3], table + at[1]);
  next = _mm256_unpackhi_pd(even, odd);
  return _mm256_unpacklo_pd(even, odd);
}
unsigned lanes_without(Truth truth) { return _mm256_movemask_pd(Real(truth)) ^ 0xf; }
Word widened(const std::uint32_t* from) {
  return Word(_mm256_cvtepu32_epi64(_mm_loadu_si128(reinterpret_cast<const __m128i*>(from))));
}
void interleaved(Word a, Word b, Word (&both)[2]) {
  both[0] = __builtin_shufflevector(a, b, 0, 4, 1, 5);
  both[1] = __builtin_shufflevector(a, b, 2, 6, 3, 7);
}

}  // namespace
}  // namespace tidewright::field::maths

#include "field/maths/vectors.hpp"

void tidewright::field::maths::begin_randoms_avx2(std::uint64_t seed, std::uint64_t first,
                                                  const std::uint64_t* ids, const std::uint32_t* steps,
                                                  int count, Random* randoms) {
  begin_randoms<4>(seed, first, ids, steps, count, randoms);
}

void tidewright::field::maths::make_normals_avx2(const double* words, int count, double* numbers) {
  make_normals(words, count, numbers);
}
