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

// A cell's rows along x at its lower z and its upper.
struct Rows {
  Floats lower, upper;
};
Rows operator-(const Rows& a, const Rows& b) { return {a.lower - b.lower, a.upper - b.upper}; }
Rows rows_at(const float* lower, const float* upper) {
  return {read_once<Floats>(lower), read_once<Floats>(upper)};
}
Rows rows_at(const float* both) { return {read<Floats>(both), read<Floats>(both + 8)}; }
void write(float* to, const Rows& rows) {
  write(to, rows.lower);
  write(to + 8, rows.upper);
}
Rows fused(float weight, const Rows& a, const Rows& b) {
  const Floats all = _mm256_set1_ps(weight);
  return {_mm256_fmadd_ps(all, a.lower, b.lower), _mm256_fmadd_ps(all, a.upper, b.upper)};
}

Floats shuffled(Floats a, Ints lanes) { return _mm256_permutevar8x32_ps(a, __m256i(lanes)); }

WordsOfDoubles words_of(Doubles a, Doubles b) {
  const Floats first = _mm256_permute2f128_ps(Floats(a), Floats(b), 0x20);
  const Floats second = _mm256_permute2f128_ps(Floats(a), Floats(b), 0x31);
  return {Words(_mm256_shuffle_ps(first, second, 0xdd)), Words(_mm256_shuffle_ps(first, second, 0x88))};
}
Floats narrowed(Doubles a, Doubles b) { return _mm256_set_m128(_mm256_cvtpd_ps(b), _mm256_cvtpd_ps(a)); }
Doubles widened(__m256 values, int half) {
  return _mm256_cvtps_pd(half == 0 ? _mm256_castps256_ps128(values) : _mm256_extractf128_ps(values, 1));
}
Doubles half_of(Floats values, int half) { return widened(values, half); }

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
void interpolate(const Stencils& s, int lane, auto rows_of, __m256 (&out)[3]) {
  const auto one = [&](int i) {
    const Rows rows = rows_of(i);
    return lerp(rows.lower, rows.upper, _mm256_set1_ps(s.parts[2][i]));
  };
  __m256 a[4] = {one(lane), one(lane + 1), one(lane + 2), one(lane + 3)};
  transpose(a);
  __m256 b[4] = {one(lane + 4), one(lane + 5), one(lane + 6), one(lane + 7)};
  transpose(b);
  const auto column = [&](int c) {
    return c < 4 ? _mm256_permute2f128_ps(a[c], b[c], 0x20)
                 : _mm256_permute2f128_ps(a[c - 4], b[c - 4], 0x31);
  };
  const __m256 x = _mm256_loadu_ps(&s.parts[0][lane]);
#pragma GCC unroll 3
  for (int c = 0; c < components; ++c) out[c] = lerp(column(c), column(c + components), x);
}

void interpolate_on_a_level(const Stencils& s, int lane, __m256 (&out)[3]) {
  const Floats x = _mm256_loadu_ps(&s.parts[0][lane]), y = _mm256_loadu_ps(&s.parts[1][lane]);
  const auto two = [&](int i) {
    const int at = 4 * (lane + i);
    return _mm256_fmadd_ps(shuffled(y, Ints{0, 0, 0, 0, 1, 1, 1, 1} + i), read<Floats>(&s.rises[at]),
                           read<Floats>(&s.rows[at]));
  };
  __m256 columns[4] = {two(0), two(2), two(4), two(6)};
  transpose(columns);  // which leaves the even lanes first
  const Floats x_in_turn = shuffled(x, Ints{0, 2, 4, 6, 1, 3, 5, 7});
  for (int c = 0; c < 2; ++c) {
    out[c] = shuffled(Floats(lerp(columns[c], columns[c + 2], x_in_turn)), Ints{0, 4, 1, 5, 2, 6, 3, 7});
  }
}

}  // namespace
}  // namespace tidewright::field

#include "field/kernels/vector_kernels.hpp"

constinit const tidewright::field::Kernels tidewright::field::avx2_kernels = vector_kernels;
