#include "field/kernels/stencils.hpp"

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
Doubles clamped(Doubles x, double low, double high) {
  return _mm256_min_pd(all_of(high), _mm256_max_pd(all_of(low), x));
}
unsigned less(Doubles a, Doubles b) { return _mm256_movemask_pd(Doubles(a < b)); }
unsigned at_most(Doubles a, Doubles b) { return _mm256_movemask_pd(Doubles(a <= b)); }
unsigned lanes_between(Floats x, float low, float high) {
  return _mm256_movemask_ps(Floats((x >= low) & (x <= high)));
}
unsigned lanes_below(Words x, std::int32_t end) {
  return _mm256_movemask_ps(Floats(x <= static_cast<std::uint32_t>(end - 1)));
}
Words least(Words a, Words b) { return Words(_mm256_min_epu32(__m256i(a), __m256i(b))); }
Words only(unsigned lanes, Words x) {
  constexpr Words bits = {1, 2, 4, 8, 16, 32, 64, 128};
  return x & Words((bits & lanes) == bits);
}

WordsOfDoubles words_of(Doubles a, Doubles b) {
  const Floats first = _mm256_permute2f128_ps(Floats(a), Floats(b), 0x20);
  const Floats second = _mm256_permute2f128_ps(Floats(a), Floats(b), 0x31);
  return {Words(_mm256_shuffle_ps(first, second, 0xdd)), Words(_mm256_shuffle_ps(first, second, 0x88))};
}
Floats narrowed(Doubles a, Doubles b) { return _mm256_set_m128(_mm256_cvtpd_ps(b), _mm256_cvtpd_ps(a)); }
Doubles widened(__m256 values, int half) {
  return _mm256_cvtps_pd(half == 0 ? _mm256_castps256_ps128(values) : _mm256_extractf128_ps(values, 1));
}

// Within each half of the registers.
[[gnu::always_inline]] inline void transpose(__m256 (&rows)[4]) {
  const __m256 a = _mm256_unpacklo_ps(rows[0], rows[1]), b = _mm256_unpacklo_ps(rows[2], rows[3]);
  const __m256 c = _mm256_unpackhi_ps(rows[0], rows[1]), d = _mm256_unpackhi_ps(rows[2], rows[3]);
  rows[0] = _mm256_shuffle_ps(a, b, 0x44);
  rows[1] = _mm256_shuffle_ps(a, b, 0xee);
  rows[2] = _mm256_shuffle_ps(c, d, 0x44);
  rows[3] = _mm256_shuffle_ps(c, d, 0xee);
}

template <int components>
[[gnu::always_inline]] inline void gather_with_levels(const Rows& rows, const Stencils& s, int lane,
                                                      __m256 (&out)[3]) {
  const auto one = [&](int i) {  // an x-row
    const __m256 y = _mm256_set1_ps(s.parts[1][i]), z = _mm256_set1_ps(s.parts[2][i]);
    const auto line = [&](const float* at) {
      return lerp(_mm256_loadu_ps(at), _mm256_loadu_ps(at + rows.dy), y);
    };
    const auto face = [&](const float* at) { return lerp(line(at), line(at + rows.dz), z); };
    return lerp(face(rows.earlier + s.offsets[i]), face(rows.later + s.offsets[i]),
                _mm256_set1_ps(s.later_weights[i]));
  };
  __m256 a[4] = {one(lane), one(lane + 1), one(lane + 2), one(lane + 3)};
  transpose(a);
  __m256 b[4] = {one(lane + 4), one(lane + 5), one(lane + 6), one(lane + 7)};
  transpose(b);
  const auto column = [&](int c) {
    return c < 4 ? _mm256_permute2f128_ps(a[c], b[c], 0x20)
                 : _mm256_permute2f128_ps(a[c - 4], b[c - 4], 0x31);
  };
#pragma GCC unroll 3
  for (int c = 0; c < components; ++c)
    out[c] = lerp(column(c), column(c + components), _mm256_loadu_ps(&s.parts[0][lane]));
}

// A row of a single level is four floats, so a register takes two lanes' rows.
[[gnu::always_inline]] inline void gather_flat(const Rows& rows, const Stencils& s, int lane,
                                               __m256 (&out)[3]) {
  const auto two = [&](int k) {
    const auto row = [&](const float* from) {
      return _mm256_loadu2_m128(from + s.offsets[lane + k + 4], from + s.offsets[lane + k]);
    };
    const auto spread = [&](const Lanes<float>& weights) {
      return _mm256_permutevar_ps(_mm256_loadu_ps(&weights[lane]), _mm256_set1_epi32(k));
    };
    const __m256 y = spread(s.parts[1]);
    return lerp(lerp(row(rows.earlier), row(rows.earlier + rows.dy), y),
                lerp(row(rows.later), row(rows.later + rows.dy), y), spread(s.later_weights));
  };
  __m256 columns[4] = {two(0), two(1), two(2), two(3)};
  transpose(columns);
  for (int c = 0; c < 2; ++c) out[c] = lerp(columns[c], columns[c + 2], _mm256_loadu_ps(&s.parts[0][lane]));
}

template <int components, bool has_levels>
[[gnu::always_inline]] inline void gather(const Rows& rows, const Stencils& s, int lane, __m256 (&out)[3]) {
  has_levels ? gather_with_levels<components>(rows, s, lane, out) : gather_flat(rows, s, lane, out);
}

}  // namespace
}  // namespace tidewright::field

#include "field/kernels/vector_kernels.hpp"

constinit const tidewright::field::Kernels tidewright::field::avx2_kernels = vector_kernels;
