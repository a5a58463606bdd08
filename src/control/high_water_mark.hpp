// How much of a job that is not done has ever been stored twice. It only rises.
// Reads, `drain` and health all ask legs_missing() whether what is in sight is all that was stored.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace tidewright::control {

struct HighWaterMark {
  // Part of the stored format: a job's shards are divided into at most so many equal bands, in order.
  static constexpr std::uint32_t bands_max = 256;

  struct Shards {
    std::uint32_t first = 0, end = 0;
  };
  // The legs of one shard that are in sight.
  struct Held {
    std::uint32_t prefix = 0;  // before the first that is not
    std::uint32_t legs = 0;    // in all
  };

  std::uint32_t legs = 0;            // of every shard. `stored_until` has never been shown beyond them
  std::vector<std::uint64_t> bands;  // for each, the sum of its shards' longest prefixes
  std::uint64_t total = 0;           // of all shards. Records of 0.16.0 and earlier have it instead of bands

  // One of the job's `shards` has a prefix that is `more` legs longer than its longest so far.
  void add(std::uint32_t shards, std::uint32_t shard, std::uint32_t more);
  // Takes the greater of each count. Returns whether any rose.
  bool raise(const HighWaterMark& other);

  // The smallest range around `wanted` that can be compared with the mark.
  Shards comparable(std::uint32_t shards, Shards wanted) const;
  // `held` describes such a range, from shard `first` on. It is 0 only if the prefixes reach the mark.
  std::uint64_t legs_missing(std::uint32_t shards, std::uint32_t first, std::span<const Held> held) const;

  bool operator==(const HighWaterMark&) const = default;
  void fields(auto& visit) {
    visit(1, legs);
    visit(2, bands);
    visit(3, total);
  }
};

}  // namespace tidewright::control
