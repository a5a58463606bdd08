#include "field/kernels/registers.hpp"

namespace tidewright::field {
namespace {

using Doubles = double __attribute__((vector_size(32)));
using Floats = float __attribute__((vector_size(32)));
using Ints = std::int32_t __attribute__((vector_size(32)));
using Words = std::uint32_t __attribute__((vector_size(32)));

struct WordsOfDoubles {
  Words upper, lower;
};

Doubles all_of(double x) { return _mm256_set1_pd(x); }
// In this order, a NaN stays one.
Doubles clamped(Doubles x, Doubles low, Doubles high) { return _mm256_min_pd(high, _mm256_max_pd(low, x)); }
unsigned less(Doubles a, Doubles b) { return _mm256_movemask_pd(Doubles(a < b)); }
unsigned at_most(Doubles a, Doubles b) { return _mm256_movemask_pd(Doubles(a <= b)); }
unsigned differing(Words a, Words b) { return _mm256_movemask_ps(Floats(a == b)) ^ 0xff; }
Doubles chosen(unsigned lanes, Doubles a, Doubles otherwise) {
  const __m256i signs = _mm256_sllv_epi64(_mm256_set1_epi64x(lanes), _mm256_setr_epi64x(63, 62, 61, 60));
  return _mm256_blendv_pd(otherwise, a, Doubles(signs));
}
Doubles fused(Doubles a, Doubles b, Doubles c) { return _mm256_fmadd_pd(a, b, c); }
Words where(unsigned lanes) {
  constexpr Words bits = {1, 2, 4, 8, 16, 32, 64, 128};
  return Words((bits & lanes) == bits);
}
Floats fused(Floats a, Floats b, Floats c) { return _mm256_fmadd_ps(a, b, c); }
Floats clamped(Floats x, Floats low, Floats high) { return _mm256_min_ps(high, _mm256_max_ps(low, x)); }
Words least(Words a, Words b) { return Words(_mm256_min_epu32(__m256i(a), __m256i(b))); }

// For each float, whether a test holds: its sign. Each of these adds its test to those so far.
using Tests = Ints;
Tests no_tests() { return ~Ints{}; }
Tests and_less(Tests so_far, Floats a, Floats b) { return so_far & Ints(_mm256_cmp_ps(a, b, _CMP_LT_OQ)); }
Tests and_at_most(Tests so_far, Floats a, Floats b) { return so_far & Ints(_mm256_cmp_ps(a, b, _CMP_LE_OQ)); }
// From +0 up to `end`, which is not negative.
Tests and_below(Tests so_far, Floats x, Floats end) {
  return so_far & Ints(Words(x) - Words(end)) & ~Ints(x);
}
unsigned passing(Tests tests) { return _mm256_movemask_ps(Floats(tests)); }
__m256i no_tests_of_doubles() { return ~__m256i{}; }
__m256i and_between(__m256i so_far, Doubles low, Doubles x, Doubles high) {
  return so_far & __m256i(_mm256_cmp_pd(low, x, _CMP_LE_OQ)) & __m256i(_mm256_cmp_pd(x, high, _CMP_LE_OQ));
}
unsigned passing(__m256i of_doubles) { return _mm256_movemask_pd(Doubles(of_doubles)); }

Floats floor_of(Floats x) { return _mm256_floor_ps(x); }
Ints truncated(Floats x) { return Ints(_mm256_cvttps_epi32(x)); }
// Within each quad: two floats of `a`, and then two of `b`.
template <int choice>
Floats mixed(Floats a, Floats b) {
  return _mm256_shuffle_ps(a, b, choice);
}

WordsOfDoubles words_of(Doubles a, Doubles b) {
  const Floats first = _mm256_permute2f128_ps(Floats(a), Floats(b), 0x20);
  const Floats second = _mm256_permute2f128_ps(Floats(a), Floats(b), 0x31);
  return {Words(_mm256_shuffle_ps(first, second, 0xdd)), Words(_mm256_shuffle_ps(first, second, 0x88))};
}
Floats narrowed(Doubles a, Doubles b) { return _mm256_set_m128(_mm256_cvtpd_ps(b), _mm256_cvtpd_ps(a)); }
// From the float with this number on.
Doubles widened(const Floats* values, std::ptrdiff_t first) {
  return _mm256_cvtps_pd(read<__m128>(reinterpret_cast<const float*>(values) + first));
}
Doubles half_of(Floats values, int half) {
  return _mm256_cvtps_pd(half == 0 ? _mm256_castps256_ps128(values) : _mm256_extractf128_ps(values, 1));
}

}  // namespace
}  // namespace tidewright::field

#include "field/kernels/vector_kernels.hpp"

constinit const tidewright::field::Kernels tidewright::field::avx2_kernels = vector_kernels;
