// What avx2.cpp and avx512.cpp both build on. Local to each of them, which first defines TW_VECTOR_BYTES.
#pragma once

#include <immintrin.h>

#include "field/kernels/kernels.hpp"

namespace tidewright::field {
namespace {

#include "base/vectors/operations.hpp"

struct WordsOfDoubles {
  Words upper, lower;
};

inline __m128 lerp(__m128 a, __m128 b, __m128 weight) { return _mm_fmadd_ps(weight, b - a, a); }
inline __m256 lerp(__m256 a, __m256 b, __m256 weight) { return _mm256_fmadd_ps(weight, b - a, a); }

}  // namespace
}  // namespace tidewright::field
