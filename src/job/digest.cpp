#include "job/digest.hpp"

#include <fmt/format.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/item_size.hpp"

namespace tidewright::job {
namespace {

[[gnu::always_inline]] inline Digest digest_of(Trajectory trajectory, double time, ByteView values) {
  const std::uint64_t place[2] = {trajectory, std::bit_cast<std::uint64_t>(time)};
  const XXH128_hash_t hash =
      XXH3_128bits_withSeed(values.data(), values.size(), XXH3_64bits(place, sizeof place));
  return {hash.low64, hash.high64};
}

}  // namespace

void Digest::add(Trajectory trajectory, double time, ByteView values) {
  *this += digest_of(trajectory, time, values);
}

// With the hash inlined, the processor overlaps the records' multiplications.
[[gnu::flatten]] void Digest::add(Trajectory trajectory, std::span<const double> times, ByteView values) {
  if (times.empty()) return;
  *this += with_item_size(values.size() / times.size(), [&](auto size) {
    __uint128_t sum = 0;
    for (std::size_t i = 0; i < times.size(); ++i) {
      const Digest one = digest_of(trajectory, times[i], {values.data() + i * size, size});
      sum += __uint128_t{one.high} << 64 | one.low;
    }
    return Digest{static_cast<std::uint64_t>(sum), static_cast<std::uint64_t>(sum >> 64)};
  });
}

Digest& Digest::operator+=(const Digest& other) {
  low += other.low;
  high += other.high + (low < other.low ? 1 : 0);
  return *this;
}

std::string Digest::hex() const { return fmt::format("{:016x}{:016x}", high, low); }

}  // namespace tidewright::job
