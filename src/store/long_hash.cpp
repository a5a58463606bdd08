#include "store/long_hash.hpp"

#include "base/vectors.hpp"

// All that xxhash.h defines is local to this file.
TW_BEGIN_TARGET("avx2")
#define XXH_INLINE_ALL
#define XXH_VECTOR 2  // XXH_AVX2
#include <xxhash.h>
TW_END_TARGET

namespace tidewright::store {

std::uint64_t hash_in_avx2(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace tidewright::store
