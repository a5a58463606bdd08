// A register of TW_VECTOR_BYTES, and the operations that the compiler's vector types lack. It is included
// once for each instruction set (base/vectors.hpp). An `unsigned` that stands for lanes has a bit for each.

constexpr int doubles = TW_VECTOR_BYTES / sizeof(double), floats = TW_VECTOR_BYTES / sizeof(float);

using Doubles = double __attribute__((vector_size(TW_VECTOR_BYTES)));
using Longs = std::int64_t __attribute__((vector_size(TW_VECTOR_BYTES)));
using LongWords = std::uint64_t __attribute__((vector_size(TW_VECTOR_BYTES)));
using Floats = float __attribute__((vector_size(TW_VECTOR_BYTES)));
using Ints = std::int32_t __attribute__((vector_size(TW_VECTOR_BYTES)));
using Words = std::uint32_t __attribute__((vector_size(TW_VECTOR_BYTES)));
// With as many lanes as Doubles.
using HalfFloats = float __attribute__((vector_size(TW_VECTOR_BYTES / 2)));
using HalfInts = std::int32_t __attribute__((vector_size(TW_VECTOR_BYTES / 2)));

// Any address will do.
template <class Vector>
[[gnu::always_inline]] inline Vector read(const void* from) {
  typedef Vector Unaligned __attribute__((aligned(1), may_alias));
  return *static_cast<const Unaligned*>(from);  // a memcpy to an array would keep it out of registers
}

template <class Element, class Vector>
[[gnu::always_inline]] inline void write(Element* to, Vector vector) {
  typedef Element Unaligned __attribute__((vector_size(sizeof(Vector)), aligned(sizeof(Element))));
  *reinterpret_cast<Unaligned*>(to) = Unaligned(vector);  // unlike memcpy, this aliases Elements alone
}

#if TW_VECTOR_BYTES == 64
#define TW_X86(name) _mm512_##name
using Raw = __m512i;
#elif TW_VECTOR_BYTES == 32
#define TW_X86(name) _mm256_##name
using Raw = __m256i;
#else
#define TW_X86(name) _mm_##name
using Raw = __m128i;
#endif

inline Doubles all_of(double x) { return TW_X86(set1_pd)(x); }
inline Doubles square_root(Doubles x) { return TW_X86(sqrt_pd)(x); }
inline Floats square_root(Floats x) { return TW_X86(sqrt_ps)(x); }
inline Doubles magnitude(Doubles x) { return Doubles(Longs(x) & INT64_MAX); }
inline Floats magnitude(Floats x) { return Floats(Ints(x) & INT32_MAX); }
// In this order, a NaN stays one.
inline Doubles clamped(Doubles x, Doubles low, Doubles high) {
  return TW_X86(min_pd)(high, TW_X86(max_pd)(low, x));
}
inline Floats clamped(Floats x, Floats low, Floats high) {
  return TW_X86(min_ps)(high, TW_X86(max_ps)(low, x));
}
inline Words least(Words a, Words b) { return a < b ? a : b; }
inline Words greatest(Words a, Words b) { return a > b ? a : b; }
// INT32_MIN for a NaN, or what does not fit.
inline Ints truncated(Floats x) { return Ints(TW_X86(cvttps_epi32)(x)); }

// Beside the intrinsics, g++ 12 converts in halves or lane by lane.
#if TW_VECTOR_BYTES == 16
inline Doubles widened(HalfFloats x) { return __builtin_convertvector(x, Doubles); }
inline Doubles widened(HalfInts x) { return __builtin_convertvector(x, Doubles); }
inline HalfFloats narrowed(Doubles x) { return __builtin_convertvector(x, HalfFloats); }
inline HalfInts truncated(Doubles x) { return HalfInts(_mm_cvtsi128_si64(_mm_cvttpd_epi32(x))); }
#else
using HalfRaw = long long __attribute__((vector_size(TW_VECTOR_BYTES / 2)));
inline Doubles widened(HalfFloats x) { return TW_X86(cvtps_pd)(x); }
inline Doubles widened(HalfInts x) { return TW_X86(cvtepi32_pd)(HalfRaw(x)); }
inline HalfFloats narrowed(Doubles x) { return TW_X86(cvtpd_ps)(x); }
inline HalfInts truncated(Doubles x) { return HalfInts(TW_X86(cvttpd_epi32)(x)); }
#endif

#if TW_VECTOR_BYTES == 16
inline Doubles fused(Doubles a, Doubles b, Doubles c) {
  return Doubles{__builtin_fma(a[0], b[0], c[0]), __builtin_fma(a[1], b[1], c[1])};
}
inline Floats fused(Floats a, Floats b, Floats c) {
  for (int i = 0; i < floats; ++i) c[i] = __builtin_fmaf(a[i], b[i], c[i]);
  return c;
}
inline Doubles floor_of(Doubles x) { return Doubles{__builtin_floor(x[0]), __builtin_floor(x[1])}; }
inline Floats floor_of(Floats x) {
  for (int i = 0; i < floats; ++i) x[i] = __builtin_floorf(x[i]);
  return x;
}
#else
inline Doubles fused(Doubles a, Doubles b, Doubles c) { return TW_X86(fmadd_pd)(a, b, c); }
inline Floats fused(Floats a, Floats b, Floats c) { return TW_X86(fmadd_ps)(a, b, c); }
inline Doubles floor_of(Doubles x) { return TW_X86(floor_pd)(x); }
inline Floats floor_of(Floats x) { return TW_X86(floor_ps)(x); }
#endif

#if TW_VECTOR_BYTES == 64
constexpr Ints iota = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
// The lanes whose sign is set, as a comparison sets it where it holds.
inline unsigned lanes_of(Longs truth) { return _mm512_movepi64_mask(Raw(truth)); }
inline unsigned lanes_of(Ints truth) { return _mm512_movepi32_mask(Raw(truth)); }
inline unsigned less(Doubles a, Doubles b) { return _mm512_cmp_pd_mask(a, b, _CMP_LT_OQ); }
inline unsigned at_most(Doubles a, Doubles b) { return _mm512_cmp_pd_mask(a, b, _CMP_LE_OQ); }
inline unsigned differing(Words a, Words b) { return _mm512_cmpneq_epu32_mask(Raw(a), Raw(b)); }
// All ones in these lanes.
inline Words where(unsigned lanes) { return Words(_mm512_movm_epi32(lanes)); }
inline Doubles chosen(unsigned lanes, Doubles a, Doubles otherwise) {
  return _mm512_mask_mov_pd(otherwise, lanes, a);
}
inline Floats narrowed(Doubles a, Doubles b) {
  return _mm512_insertf32x8(_mm512_castps256_ps512(narrowed(a)), narrowed(b), 1);
}
inline Doubles half_of(Floats values, int half) {
  return widened(HalfFloats(half == 0 ? _mm512_castps512_ps256(values) : _mm512_extractf32x8_ps(values, 1)));
}
#else
#if TW_VECTOR_BYTES == 32
constexpr Ints iota = {0, 1, 2, 3, 4, 5, 6, 7};
inline Doubles chosen(unsigned lanes, Doubles a, Doubles otherwise) {
  return _mm256_blendv_pd(otherwise, a, Doubles((lanes + LongWords{}) << LongWords{63, 62, 61, 60}));
}
inline Floats narrowed(Doubles a, Doubles b) { return _mm256_set_m128(narrowed(b), narrowed(a)); }
inline Doubles half_of(Floats values, int half) {
  return widened(HalfFloats(half == 0 ? _mm256_castps256_ps128(values) : _mm256_extractf128_ps(values, 1)));
}
#else
constexpr Ints iota = {0, 1, 2, 3};
inline Doubles chosen(unsigned lanes, Doubles a, Doubles otherwise) {
  return Doubles{lanes & 1 ? a[0] : otherwise[0], lanes & 2 ? a[1] : otherwise[1]};
}
inline Floats narrowed(Doubles a, Doubles b) { return _mm_movelh_ps(_mm_cvtpd_ps(a), _mm_cvtpd_ps(b)); }
inline Doubles half_of(Floats values, int half) { return Doubles{values[2 * half], values[2 * half + 1]}; }
#endif
inline unsigned lanes_of(Longs truth) { return TW_X86(movemask_pd)(Doubles(truth)); }
inline unsigned lanes_of(Ints truth) { return TW_X86(movemask_ps)(Floats(truth)); }
inline unsigned less(Doubles a, Doubles b) { return lanes_of(Longs(a < b)); }
inline unsigned at_most(Doubles a, Doubles b) { return lanes_of(Longs(a <= b)); }
inline unsigned differing(Words a, Words b) { return lanes_of(Ints(a == b)) ^ ((1u << floats) - 1); }
inline Words where(unsigned lanes) {
  const Words bits = (1 + Words{}) << Words(iota);
  return Words((bits & lanes) == bits);
}
#endif

#undef TW_X86
