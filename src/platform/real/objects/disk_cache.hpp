// Keeps the ranges that a node has read on its own disk, as they are stored, for later jobs and restarts.
//
// A range is named by its object's path, size, stamp and checksums, and a file's edition on this machine, so
// a changed source is never served. Whatever is lost or damaged, or is on a disk that does not answer, is
// read from the source again.
#pragma once

#include <thread>

#include "platform/objects.hpp"
#include "platform/real/objects/cached_ranges.hpp"

namespace tidewright::platform {

class DiskCache final : public Objects {
 public:
  using Limits = CachedRanges::Limits;

  // A disk that makes no progress for `patience` is passed over until it answers. The default is half of the
  // time after which a job takes its reads for hung.
  DiskCache(std::unique_ptr<Objects> source, std::filesystem::path folder, Limits limits,
            std::chrono::milliseconds patience = std::chrono::seconds(4));
  // Removes what a cache has made in the folder, and nothing else.
  static void remove(const std::filesystem::path& folder) { CachedRanges::remove(folder); }

  Result<std::optional<Object>> stat(const std::string& path) override { return source_->stat(path); }
  Result<std::vector<Object>> list(const std::string& prefix) override { return source_->list(prefix); }
  Result<Globbed> glob(const std::string& pattern) override { return source_->glob(pattern); }
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    return source_->read(object, offset, to);
  }
  Result<std::size_t> read_through_cache(const Object& object, std::uint64_t offset, std::span<std::byte> to,
                                         std::int64_t pass) override;
  std::uint64_t identity_of(const std::string& path) override { return source_->identity_of(path); }
  void distrust(const Object& object) override;

 private:
  void watch(const std::stop_token& stop);

  const std::unique_ptr<Objects> source_;
  const std::shared_ptr<CachedRanges> ranges_;  // shared with the calls that hang
  DiskCalls for_readers_;
  DiskCalls for_watcher_;  // so that the cache gives way to results even while a read hangs
  std::jthread watcher_;   // last, so that it is joined first
};

}  // namespace tidewright::platform
