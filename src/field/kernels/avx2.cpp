#define TW_VECTOR_BYTES 32
#include "field/kernels/registers.hpp"

namespace tidewright::field {
namespace {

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
// From the float with this number on.
Doubles widened(const Floats* values, std::ptrdiff_t first) {
  return _mm256_cvtps_pd(read<__m128>(reinterpret_cast<const float*>(values) + first));
}

}  // namespace
}  // namespace tidewright::field

#include "field/kernels/vector_kernels.hpp"

constinit const tidewright::field::Kernels tidewright::field::avx2_kernels = vector_kernels;
