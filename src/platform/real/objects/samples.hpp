// Holds each new edition of an object against the sample in its pin, once. Safe on any thread.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "platform/objects.hpp"
#include "platform/sample.hpp"

namespace tidewright::platform {

class Samples {
 public:
  // `read` is as for sample_of(), and reads that edition. A redirect may lead to a new place with each
  // request. So of a web server's editions with one `time`, only the first few are read whole, and the rest
  // in pieces.
  Result<> check(const Object& pinned, std::uint32_t edition, const auto& read,
                 std::optional<std::int64_t> time = {}) {
    if (!pinned.sample || edition == pinned.edition) return {};
    const std::uint64_t key = XXH3_64bits_withSeed(pinned.path.data(), pinned.path.size(),
                                                   std::uint64_t{edition} << 32 | *pinned.sample);
    if (const std::lock_guard lock(mutex_); matched_.contains(key)) return {};
    const std::pair family{XXH3_64bits_withSeed(pinned.path.data(), pinned.path.size(), *pinned.sample),
                           time.value_or(0)};
    const bool has_family = time && pinned.is_sample_whole == true;
    bool is_known = false;
    Result<std::uint32_t> pieces = 0;
    if (has_family) {
      pieces = sample_of(pinned.bytes, false, read);
      TW_TRY(pieces);
      const std::lock_guard lock(mutex_);
      const auto found = families_.find(family);
      is_known =
          found != families_.end() && found->second.wholes >= wholes_max && found->second.pieces == *pieces;
    }
    const Result<std::uint32_t> sample = is_known
                                             ? Result<std::uint32_t>(*pinned.sample)
                                             : sample_of(pinned.bytes, pinned.is_sample_whole == true, read);
    TW_TRY(sample);
    if (*sample != *pinned.sample)
      return failure(pinned.path +
                     " has changed since the job was submitted, or is damaged (its bytes differ); submit "
                     "again once the files are final");
    const std::lock_guard lock(mutex_);
    if (matched_.size() == matched_max) matched_.clear(), families_.clear();
    if (has_family) families_[family] = {families_[family].wholes + 1, *pieces};
    matched_.insert(key);
    return {};
  }

 private:
  static constexpr std::size_t matched_max = 1 << 16, wholes_max = 3;

  struct Family {
    std::size_t wholes = 0;    // editions that have matched
    std::uint32_t pieces = 0;  // their short sample
  };

  std::mutex mutex_;
  std::set<std::uint64_t> matched_;
  std::map<std::pair<std::uint64_t, std::int64_t>, Family> families_;
};

}  // namespace tidewright::platform
