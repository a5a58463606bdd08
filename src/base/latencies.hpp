// A histogram of durations, from a microsecond to an hour, with a resolution of a fifth.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <cstdint>

namespace tidewright {

class Latencies {
 public:
  void add(std::chrono::nanoseconds took) {
    const double octaves = std::log2(std::max(static_cast<double>(took.count()) / 1000, 1.0));
    ++buckets_[std::min<std::size_t>(std::lround(octaves * buckets_per_octave), buckets_.size() - 1)];
    ++count_;
  }
  std::uint64_t count() const { return count_; }
  // The time within which this share of them ended.
  double quantile_ms(double share) const {
    std::size_t bucket = 0;
    for (auto seen = buckets_[0]; static_cast<double>(seen) < share * static_cast<double>(count_);)
      seen += buckets_[++bucket];
    return std::exp2(static_cast<double>(bucket) / buckets_per_octave) / 1000;
  }

 private:
  static constexpr std::size_t buckets_per_octave = 4;

  std::array<std::uint64_t, 32 * buckets_per_octave> buckets_{};
  std::uint64_t count_ = 0;
};

}  // namespace tidewright
