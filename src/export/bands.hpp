// Turns tracks, which hold records, into bands, which hold an array for each variable of some consecutive
// rows.
#pragma once

#include "export/layout.hpp"
#include "job/track.hpp"

namespace tidewright::exports {

struct Band {
  std::uint64_t index = 0;
  std::uint64_t rows = 0;     // in use; only the last band has fewer than Layout::band_rows
  std::vector<Bytes> arrays;  // by variable, row after row, each with room for band_rows
};

using BandSink = std::function<Result<>(const Band&)>;

struct BandRange {
  std::uint64_t first = 0, end = 0;

  auto operator<=>(const BandRange&) const = default;
  void serialize(auto& archive) { archive(first, end); }
};

// What is known of some bands once all their records have been seen.
struct Tally {
  job::Digest digest;
  std::vector<std::uint8_t> has_nan;  // by column: whether a record has the value that pads it
  std::uint64_t prefixes = 0;         // trajectories that are not whole

  Tally& operator+=(const Tally& other);
  void serialize(auto& archive) { archive(digest, has_nan, prefixes); }
};

// Gives the sink each of the bands in order, and returns their tally. The sink runs
// on another thread while the next band fills. Fails if the source skips or repeats a trajectory,
// or gives a prefix when `partial` is false.
Result<Tally> for_each_band(const job::Job& job, const Layout& layout, const job::TrackSource& source,
                            BandRange bands, bool partial, const BandSink& sink);

}  // namespace tidewright::exports
