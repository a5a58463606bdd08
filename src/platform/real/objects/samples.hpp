// Holds each new edition of an object against the sample in its pin, once. Safe on any thread.
#pragma once

#include <mutex>
#include <set>

#include "platform/objects.hpp"
#include "platform/sample.hpp"

namespace tidewright::platform {

inline tl::unexpected<Error> bytes_differ(const Object& pinned) {
  return failure(pinned.path +
                 " has changed since the job was submitted, or is damaged (its bytes differ); submit "
                 "again once the files are final");
}

// `read` is as for sample_of().
Result<> check_sample(const Object& pinned, const auto& read) {
  const Result<std::uint32_t> sample = sample_of(pinned.bytes, pinned.is_sample_whole == true, read);
  TW_TRY(sample);
  if (*sample != pinned.sample) return bytes_differ(pinned);
  return {};
}

class Samples {
 public:
  // `read` reads that edition.
  Result<> check(const Object& pinned, std::uint32_t edition, const auto& read) {
    if (!pinned.sample || edition == pinned.edition) return {};
    const std::uint64_t key = XXH3_64bits_withSeed(pinned.path.data(), pinned.path.size(),
                                                   std::uint64_t{edition} << 32 | *pinned.sample);
    if (const std::lock_guard lock(mutex_); matched_.contains(key)) return {};
    TW_TRY(check_sample(pinned, read));
    const std::lock_guard lock(mutex_);
    if (matched_.size() == matched_max) matched_.clear();
    matched_.insert(key);
    return {};
  }

 private:
  static constexpr std::size_t matched_max = 1 << 16;

  std::mutex mutex_;
  std::set<std::uint64_t> matched_;
};

}  // namespace tidewright::platform
