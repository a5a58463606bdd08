// XXH3 of 64 bits, in AVX2, which is twice as fast for all but short inputs.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace tidewright::store {

// The processor must have AVX2.
std::uint64_t hash_in_avx2(ByteView bytes, std::uint64_t seed);

}  // namespace tidewright::store
