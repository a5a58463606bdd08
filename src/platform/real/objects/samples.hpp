// Holds each new edition of an object against its pin, once. Safe on any thread.
#pragma once

#include <mutex>
#include <set>

#include "platform/checksums.hpp"
#include "platform/sample.hpp"

namespace tidewright::platform {

// `read` is as for sample_of().
Result<> check_sample(const Object& pinned, const auto& read) {
  if (!pinned.sample) return {};
  const Result<std::uint32_t> sample = sample_of(pinned.bytes, pinned.is_sample_whole == true, read);
  TW_TRY(sample);
  if (*sample != pinned.sample) return bytes_differ(pinned);
  return {};
}

class Editions {
 public:
  // Calls `examine`, unless this edition has passed it.
  Result<> check(const Object& pinned, std::uint32_t edition, const auto& examine) {
    const std::uint64_t marks[] = {edition, pinned.sample.value_or(0), pinned.checksums.digest(),
                                   static_cast<std::uint64_t>(pinned.sighting.value_or(Sighting()).time)};
    const std::uint64_t key =
        XXH3_64bits_withSeed(pinned.path.data(), pinned.path.size(), XXH3_64bits(marks, sizeof marks));
    if (const std::lock_guard lock(mutex_); passed_.contains(key)) return {};
    TW_TRY(examine());
    const std::lock_guard lock(mutex_);
    if (passed_.size() == passed_max) passed_.clear();
    passed_.insert(key);
    return {};
  }

 private:
  static constexpr std::size_t passed_max = 1 << 16;

  std::mutex mutex_;
  std::set<std::uint64_t> passed_;
};

}  // namespace tidewright::platform
