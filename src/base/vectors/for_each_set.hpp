// Compiles the header that TW_VECTOR_LOOPS names into three namespaces. base/vectors.hpp shows how to use it.

namespace plain {
#define TW_VECTOR_BYTES 16
#include "base/vectors/operations.hpp"
#include TW_VECTOR_LOOPS
#undef TW_VECTOR_BYTES
}  // namespace plain

TW_BEGIN_TARGET("avx2,fma,bmi,bmi2,popcnt")
namespace avx2 {
#define TW_VECTOR_BYTES 32
#include "base/vectors/operations.hpp"
#include TW_VECTOR_LOOPS
#undef TW_VECTOR_BYTES
}  // namespace avx2
TW_END_TARGET

TW_BEGIN_TARGET("avx512f,avx512dq,avx512vl,avx512bw,fma,bmi,bmi2,popcnt")
namespace avx512 {
#define TW_VECTOR_BYTES 64
#include "base/vectors/operations.hpp"
#include TW_VECTOR_LOOPS
#undef TW_VECTOR_BYTES
}  // namespace avx512
TW_END_TARGET

#undef TW_VECTOR_LOOPS
