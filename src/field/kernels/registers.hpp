// What avx2.cpp and avx512.cpp both build on. Local to each of them.
#pragma once

#include <immintrin.h>

#include "field/kernels/kernels.hpp"

namespace tidewright::field {
namespace {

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

inline __m128 lerp(__m128 a, __m128 b, __m128 weight) { return _mm_fmadd_ps(weight, b - a, a); }
inline __m256 lerp(__m256 a, __m256 b, __m256 weight) { return _mm256_fmadd_ps(weight, b - a, a); }

}  // namespace
}  // namespace tidewright::field
