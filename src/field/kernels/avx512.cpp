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

using Rows = Floats;  // a cell's rows along x at its lower z and its upper
Rows rows_at(const float* lower, const float* upper) {
  return _mm512_insertf32x8(_mm512_castps256_ps512(_mm256_loadu_ps(lower)), _mm256_loadu_ps(upper), 1);
}
Rows rows_at(const float* both) { return read<Rows>(both); }
Rows fused(float weight, Rows a, Rows b) { return _mm512_fmadd_ps(_mm512_set1_ps(weight), a, b); }

constexpr Ints iota = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};

template <class Vector>
Vector shuffled(Vector a, Vector b, Ints lanes) {
  return Vector(_mm512_permutex2var_ps(__m512(a), __m512i(lanes), __m512(b)));
}
Floats shuffled(Floats a, Ints lanes) { return _mm512_permutexvar_ps(__m512i(lanes), a); }

WordsOfDoubles words_of(Doubles a, Doubles b) {
  return {shuffled(Words(a), Words(b), 2 * iota + 1), shuffled(Words(a), Words(b), 2 * iota)};
}
Floats narrowed(Doubles a, Doubles b) {
  return _mm512_insertf32x8(_mm512_castps256_ps512(_mm512_cvtpd_ps(a)), _mm512_cvtpd_ps(b), 1);
}
Doubles widened(__m256 values, int) { return _mm512_cvtps_pd(values); }
Doubles half_of(Floats values, int half) {
  return _mm512_cvtps_pd(half == 0 ? _mm512_castps512_ps256(values) : _mm512_extractf32x8_ps(values, 1));
}

Floats lerp(Floats a, Floats b, Floats weight) { return _mm512_fmadd_ps(weight, b - a, a); }

// Each lerp along z or x also packs two registers into one, so little is left to transpose.
template <int components>
void interpolate(const Stencils& s, int lane, auto rows_of, __m256 (&out)[3]) {
  const auto two = [&](int i) {  // the rows of two lanes, interleaved
    constexpr Ints lower = iota / 2 + iota % 2 * 16;
    const Floats a = rows_of(i), b = rows_of(i + 1);
    return lerp(shuffled(a, b, lower), shuffled(a, b, lower + 8),
                Floats(_mm512_set1_pd(read<double>(&s.parts[2][i]))));
  };
  const auto four = [&](int i) {  // u of four lanes, then v, then w
    constexpr Ints west = iota / 4 * 2 + iota % 2 + iota % 4 / 2 * 16;
    const Floats a = two(i), b = two(i + 2);
    return lerp(shuffled(a, b, west), shuffled(a, b, west + 2 * components),
                _mm512_broadcast_f32x4(_mm_loadu_ps(&s.parts[0][i])));
  };
  const Floats a = four(lane), b = four(lane + 4);
  constexpr Ints u = iota % 4 + iota % 8 / 4 * 16;
  for (int c = 0; c < components; ++c) out[c] = _mm512_castps512_ps256(shuffled(a, b, u + 4 * c));
}

void interpolate_on_a_level(const Stencils& s, int lane, __m256 (&out)[3]) {
  const auto along_y = [&](int at, Floats part) -> Floats {
    return _mm512_fmadd_ps(part, read<Floats>(&s.rises[at]), read<Floats>(&s.rows[at]));
  };
  const Floats y = _mm512_castps256_ps512(_mm256_loadu_ps(&s.parts[1][lane]));
  const Floats a = along_y(4 * lane, shuffled(y, iota / 4));
  const Floats b = along_y(4 * lane + 16, shuffled(y, iota / 4 + 4));
  constexpr Ints west = iota % 8 * 4 + iota / 8;
  const Floats both = lerp(shuffled(a, b, west), shuffled(a, b, west + 2),
                           _mm512_broadcast_f32x8(_mm256_loadu_ps(&s.parts[0][lane])));
  out[0] = _mm512_castps512_ps256(both);
  out[1] = _mm512_extractf32x8_ps(both, 1);
}

}  // namespace
}  // namespace tidewright::field

#include "field/kernels/vector_kernels.hpp"

constinit const tidewright::field::Kernels tidewright::field::avx512_kernels = vector_kernels;
