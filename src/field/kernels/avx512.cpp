#define TW_VECTOR_BYTES 64
#include "field/kernels/registers.hpp"

namespace tidewright::field {
namespace {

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

// Within each quad: two floats of `a`, and then two of `b`.
template <int choice>
Floats mixed(Floats a, Floats b) {
  return _mm512_shuffle_ps(a, b, choice);
}

template <class Vector>
Vector shuffled(Vector a, Vector b, Ints lanes) {
  return Vector(_mm512_permutex2var_ps(__m512(a), __m512i(lanes), __m512(b)));
}

WordsOfDoubles words_of(Doubles a, Doubles b) {
  return {shuffled(Words(a), Words(b), 2 * iota + 1), shuffled(Words(a), Words(b), 2 * iota)};
}
// From the float with this number on.
Doubles widened(const Floats* values, std::ptrdiff_t first) {
  return _mm512_cvtps_pd(read<__m256>(reinterpret_cast<const float*>(values) + first));
}

Floats lerp(Floats a, Floats b, Floats weight) { return _mm512_fmadd_ps(weight, b - a, a); }

}  // namespace
}  // namespace tidewright::field

#include "field/kernels/vector_kernels.hpp"

constinit const tidewright::field::Kernels tidewright::field::avx512_kernels = vector_kernels;
