#include "job/digest.hpp"

#include <fmt/format.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tidewright::job {

void Digest::add(Trajectory trajectory, double time, ByteView values) {
  const std::uint64_t place[2] = {trajectory, std::bit_cast<std::uint64_t>(time)};
  const XXH128_hash_t hash =
      XXH3_128bits_withSeed(values.data(), values.size(), XXH3_64bits(place, sizeof place));
  *this += Digest{hash.low64, hash.high64};
}

Digest& Digest::operator+=(const Digest& other) {
  low += other.low;
  high += other.high + (low < other.low ? 1 : 0);
  return *this;
}

std::string Digest::hex() const { return fmt::format("{:016x}{:016x}", high, low); }

}  // namespace tidewright::job
