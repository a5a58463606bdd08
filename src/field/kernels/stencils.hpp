// What avx2.cpp and avx512.cpp both build on. Local to each of them.
#pragma once

#include <immintrin.h>

#include "field/kernels/kernels.hpp"

namespace tidewright::field {
namespace {

// For each lane, its cell's first corner in the brick, and its weights.
struct alignas(64) Stencils {
  Lanes<std::uint32_t> offsets;
  std::array<Lanes<float>, 3> parts;
  Lanes<float> later_weights;
};

// A corner and its neighbour along x are adjacent, so one load takes a row of the cell.
struct Rows {
  const float *earlier, *later;
  std::ptrdiff_t dy, dz;

  explicit Rows(const Focus& focus)
      : earlier(focus.earlier), later(focus.later), dy(focus.strides[1]), dz(focus.strides[2]) {}
};

template <class Vector>
[[gnu::always_inline]] inline Vector read(const void* from) {
  Vector vector;
  __builtin_memcpy(&vector, from, sizeof vector);
  return vector;
}

template <class Element, class Vector>
[[gnu::always_inline]] inline void write(Element* to, Vector vector) {
  typedef Element Unaligned __attribute__((vector_size(sizeof(Vector)), aligned(sizeof(Element))));
  *reinterpret_cast<Unaligned*>(to) = Unaligned(vector);  // unlike memcpy, this aliases Elements alone
}

inline __m128 lerp(__m128 a, __m128 b, __m128 weight) { return _mm_fmadd_ps(weight, b - a, a); }
inline __m256 lerp(__m256 a, __m256 b, __m256 weight) { return _mm256_fmadd_ps(weight, b - a, a); }

}  // namespace
}  // namespace tidewright::field
