#include "field/kernels/registers.hpp"

namespace tidewright::field {
namespace {

using Doubles = double __attribute__((vector_size(64)));
using Floats = float __attribute__((vector_size(64)));
using Ints = std::int32_t __attribute__((vector_size(64)));
using Words = std::uint32_t __attribute__((vector_size(64)));

struct WordsOfDoubles {
  Words upper, lower;
};

Doubles all_of(double x) { return _mm512_set1_pd(x); }
// In this order, a NaN stays one.
Doubles clamped(Doubles x, Doubles low, Doubles high) { return _mm512_min_pd(high, _mm512_max_pd(low, x)); }
unsigned less(Doubles a, Doubles b) { return _mm512_cmp_pd_mask(a, b, _CMP_LT_OQ); }
unsigned at_most(Doubles a, Doubles b) { return _mm512_cmp_pd_mask(a, b, _CMP_LE_OQ); }
unsigned differing(Words a, Words b) { return _mm512_cmpneq_epu32_mask(__m512i(a), __m512i(b)); }
Doubles chosen(unsigned lanes, Doubles a, Doubles otherwise) {
  return _mm512_mask_mov_pd(otherwise, lanes, a);
}
Doubles fused(Doubles a, Doubles b, Doubles c) { return _mm512_fmadd_pd(a, b, c); }
Floats fused(Floats a, Floats b, Floats c) { return _mm512_fmadd_ps(a, b, c); }
Floats clamped(Floats x, Floats low, Floats high) { return _mm512_min_ps(high, _mm512_max_ps(low, x)); }
Words least(Words a, Words b) { return Words(_mm512_min_epu32(__m512i(a), __m512i(b))); }
Words where(unsigned lanes) { return Words(_mm512_movm_epi32(lanes)); }

// For each float, whether a test holds. Each of these adds its test to those so far.
using Tests = __mmask16;
Tests no_tests() { return 0xffff; }
Tests and_less(Tests so_far, Floats a, Floats b) { return _mm512_mask_cmp_ps_mask(so_far, a, b, _CMP_LT_OQ); }
Tests and_at_most(Tests so_far, Floats a, Floats b) {
  return _mm512_mask_cmp_ps_mask(so_far, a, b, _CMP_LE_OQ);
}
// From +0 up to `end`, which is not negative.
Tests and_below(Tests so_far, Floats x, Floats end) {
  return _mm512_mask_cmplt_epu32_mask(so_far, __m512i(x), __m512i(end));
}
unsigned passing(Tests tests) { return tests; }
// For doubles: 0 while the tests hold. A comparison under a mask would wait six cycles for it.
__m512i no_tests_of_doubles() { return __m512i{}; }
// A zero may fail at a bound that is the other zero.
__m512i and_between(__m512i so_far, Doubles low, Doubles x, Doubles high) {
  constexpr int not_all_equal = 0x7e;
  return so_far | _mm512_ternarylogic_epi64(__m512i(_mm512_max_pd(x, low)), __m512i(_mm512_min_pd(x, high)),
                                            __m512i(x), not_all_equal);
}
unsigned passing(__m512i of_doubles) { return _mm512_testn_epi64_mask(of_doubles, of_doubles); }

Floats floor_of(Floats x) { return _mm512_floor_ps(x); }
Ints truncated(Floats x) { return Ints(_mm512_cvttps_epi32(x)); }
// Within each quad: two floats of `a`, and then two of `b`.
template <int choice>
Floats mixed(Floats a, Floats b) {
  return _mm512_shuffle_ps(a, b, choice);
}

constexpr Ints iota = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

template <class Vector>
Vector shuffled(Vector a, Vector b, Ints lanes) {
  return Vector(_mm512_permutex2var_ps(__m512(a), __m512i(lanes), __m512(b)));
}

WordsOfDoubles words_of(Doubles a, Doubles b) {
  return {shuffled(Words(a), Words(b), 2 * iota + 1), shuffled(Words(a), Words(b), 2 * iota)};
}
Floats narrowed(Doubles a, Doubles b) {
  return _mm512_insertf32x8(_mm512_castps256_ps512(_mm512_cvtpd_ps(a)), _mm512_cvtpd_ps(b), 1);
}
// From the float with this number on.
Doubles widened(const Floats* values, std::ptrdiff_t first) {
  return _mm512_cvtps_pd(read<__m256>(reinterpret_cast<const float*>(values) + first));
}
Doubles half_of(Floats values, int half) {
  return _mm512_cvtps_pd(half == 0 ? _mm512_castps512_ps256(values) : _mm512_extractf32x8_ps(values, 1));
}

Floats lerp(Floats a, Floats b, Floats weight) { return _mm512_fmadd_ps(weight, b - a, a); }

}  // namespace
}  // namespace tidewright::field

#include "field/kernels/vector_kernels.hpp"

constinit const tidewright::field::Kernels tidewright::field::avx512_kernels = vector_kernels;
