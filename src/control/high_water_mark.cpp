#include "control/high_water_mark.hpp"

#include <algorithm>
#include <numeric>

#include "base/arithmetic.hpp"

namespace tidewright::control {
namespace {

std::uint32_t band_width(std::uint32_t shards) {
  return std::max<std::uint32_t>(divide_up(shards, HighWaterMark::bands_max), 1);
}

// Legs that lie behind a gap cannot be read, but only the gap has no copy.
std::uint64_t shortfall(std::uint64_t marked, std::uint64_t in_prefixes, std::uint64_t in_all) {
  if (in_prefixes >= marked) return 0;
  return marked > in_all ? marked - in_all : 1;
}

}  // namespace

void HighWaterMark::add(std::uint32_t shards, std::uint32_t shard, std::uint32_t more) {
  const std::uint32_t band = shard / band_width(shards);
  if (band >= bands.size()) bands.resize(band + 1);
  bands[band] += more;
}

bool HighWaterMark::raise(const HighWaterMark& other) {
  bool has_risen = false;
  const auto keep_greater = [&](auto& own, auto theirs) {
    has_risen |= theirs > own;
    own = std::max(own, theirs);
  };
  keep_greater(legs, other.legs);
  keep_greater(total, other.total);
  bands.resize(std::max(bands.size(), other.bands.size()));
  for (std::size_t band = 0; band < other.bands.size(); ++band) keep_greater(bands[band], other.bands[band]);
  return has_risen;
}

HighWaterMark::Shards HighWaterMark::comparable(std::uint32_t shards, Shards wanted) const {
  if (total > std::reduce(bands.begin(), bands.end())) return {0, shards};
  const std::uint32_t width = band_width(shards);
  return {wanted.first / width * width,
          std::min<std::uint32_t>(divide_up(wanted.end, width) * width, shards)};
}

std::uint64_t HighWaterMark::legs_missing(std::uint32_t shards, std::uint32_t first,
                                          std::span<const Held> held) const {
  const std::uint32_t width = band_width(shards);
  std::uint64_t missing = 0, all_prefixes = 0, all_legs = 0;
  for (std::size_t at = 0; at < held.size(); at += width) {
    std::uint64_t at_least = 0, prefixes = 0, in_all = 0;
    for (const Held& shard : held.subspan(at, std::min<std::size_t>(width, held.size() - at))) {
      at_least += std::max(legs, shard.prefix);
      prefixes += shard.prefix;
      in_all += shard.legs;
    }
    const std::size_t band = (first + at) / width;
    missing += shortfall(std::max(at_least, band < bands.size() ? bands[band] : 0), prefixes, in_all);
    all_prefixes += prefixes;
    all_legs += in_all;
  }
  return held.size() == shards ? std::max(missing, shortfall(total, all_prefixes, all_legs)) : missing;
}

}  // namespace tidewright::control
