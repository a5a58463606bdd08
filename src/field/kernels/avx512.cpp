#include "field/kernels/stencils.hpp"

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
Doubles clamped(Doubles x, double low, double high) {
  return _mm512_min_pd(all_of(high), _mm512_max_pd(all_of(low), x));
}
unsigned less(Doubles a, Doubles b) { return _mm512_cmp_pd_mask(a, b, _CMP_LT_OQ); }
unsigned at_most(Doubles a, Doubles b) { return _mm512_cmp_pd_mask(a, b, _CMP_LE_OQ); }
unsigned lanes_between(Floats x, float low, float high) {
  return _mm512_mask_cmp_ps_mask(_mm512_cmp_ps_mask(x, _mm512_set1_ps(low), _CMP_GE_OQ), x,
                                 _mm512_set1_ps(high), _CMP_LE_OQ);
}
unsigned lanes_below(Words x, std::int32_t end) {
  return _mm512_cmplt_epu32_mask(__m512i(x), _mm512_set1_epi32(end));
}
Words least(Words a, Words b) { return Words(_mm512_min_epu32(__m512i(a), __m512i(b))); }
Words only(unsigned lanes, Words x) { return Words(_mm512_maskz_mov_epi32(lanes, __m512i(x))); }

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
Doubles widened(__m256 values, int) { return _mm512_cvtps_pd(values); }

Floats lerp(Floats a, Floats b, Floats weight) { return _mm512_fmadd_ps(weight, b - a, a); }

// Each lerp along time or x also packs two registers into one, so little is left to transpose.
template <int components>
[[gnu::always_inline]] inline void gather_with_levels(const Rows& rows, const Stencils& s, int lane,
                                                      __m256 (&out)[3]) {
  const auto one = [&](int i) {  // an x-row at the earlier snapshot, then at the later
    const float *earlier = rows.earlier + s.offsets[i], *later = rows.later + s.offsets[i];
    const auto row = [&](std::ptrdiff_t at) -> Floats {
      return _mm512_insertf32x8(_mm512_castps256_ps512(_mm256_loadu_ps(earlier + at)),
                                _mm256_loadu_ps(later + at), 1);
    };
    const Floats y = _mm512_set1_ps(s.parts[1][i]);
    return lerp(lerp(row(0), row(rows.dy), y), lerp(row(rows.dz), row(rows.dz + rows.dy), y),
                _mm512_set1_ps(s.parts[2][i]));
  };
  const auto two = [&](int i) {  // the rows of two lanes, interleaved
    constexpr Ints earlier = iota / 2 + iota % 2 * 16;
    const Floats a = one(i), b = one(i + 1);
    return lerp(shuffled(a, b, earlier), shuffled(a, b, earlier + 8),
                Floats(_mm512_set1_pd(read<double>(&s.later_weights[i]))));
  };
  const auto four = [&](int i) {  // u of four lanes, then v, then w
    constexpr Ints west = iota / 4 * 2 + iota % 2 + iota % 4 / 2 * 16;
    const Floats a = two(i), b = two(i + 2);
    return lerp(shuffled(a, b, west), shuffled(a, b, west + 2 * components),
                _mm512_broadcast_f32x4(_mm_loadu_ps(&s.parts[0][i])));
  };
  const Floats a = four(lane), b = four(lane + 4);
  constexpr Ints u = iota % 4 + iota % 8 / 4 * 16;
#pragma GCC unroll 3
  for (int c = 0; c < components; ++c) out[c] = _mm512_castps512_ps256(shuffled(a, b, u + 4 * c));
}

// A row of a single level is four floats, so a register takes four lanes' rows.
[[gnu::always_inline]] inline void gather_flat(const Rows& rows, const Stencils& s, int lane,
                                               __m256 (&out)[3]) {
  const auto four = [&](int i) {
    const auto row = [&](const float* from) -> Floats {
      __m512 values = _mm512_castps128_ps512(_mm_loadu_ps(from + s.offsets[i]));
      values = _mm512_insertf32x4(values, _mm_loadu_ps(from + s.offsets[i + 1]), 1);
      values = _mm512_insertf32x4(values, _mm_loadu_ps(from + s.offsets[i + 2]), 2);
      return _mm512_insertf32x4(values, _mm_loadu_ps(from + s.offsets[i + 3]), 3);
    };
    const auto spread = [&](const Lanes<float>& weights) {
      return Floats(
          _mm512_permutexvar_ps(__m512i(iota / 4), _mm512_castps128_ps512(_mm_loadu_ps(&weights[i]))));
    };
    const Floats y = spread(s.parts[1]);
    return lerp(lerp(row(rows.earlier), row(rows.earlier + rows.dy), y),
                lerp(row(rows.later), row(rows.later + rows.dy), y), spread(s.later_weights));
  };
  const Floats a = four(lane), b = four(lane + 4);
  constexpr Ints west = iota % 8 * 4 + iota / 8;
  const Floats both = lerp(shuffled(a, b, west), shuffled(a, b, west + 2),
                           _mm512_broadcast_f32x8(_mm256_loadu_ps(&s.parts[0][lane])));
  out[0] = _mm512_castps512_ps256(both);
  out[1] = _mm512_extractf32x8_ps(both, 1);
}

template <int components, bool has_levels>
[[gnu::always_inline]] inline void gather(const Rows& rows, const Stencils& s, int lane, __m256 (&out)[3]) {
  has_levels ? gather_with_levels<components>(rows, s, lane, out) : gather_flat(rows, s, lane, out);
}

}  // namespace
}  // namespace tidewright::field

#include "field/kernels/vector_kernels.hpp"

constinit const tidewright::field::Kernels tidewright::field::avx512_kernels = vector_kernels;
