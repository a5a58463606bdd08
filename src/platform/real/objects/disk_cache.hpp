// Keeps the ranges that a node has read on its own disk, as they are stored, for later jobs and restarts.
//
// A range is named by its object's path, size and stamp, so a changed source is never served. It is a file
// with a checksum for each block. Nothing is synced: whatever is lost or damaged is read from the source
// again.
//
// A job never evicts what it has used itself, so a scan that is larger than the cache keeps its beginning.
// What earlier jobs used goes first from the earliest job, and first from that job's end: a repeat of it
// will come there last.
#pragma once

#include <array>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "platform/objects.hpp"

namespace tidewright::platform {

class DiskCache final : public Objects {
 public:
  struct Limits {
    std::uint64_t bytes_max = 0;
    std::uint64_t free_bytes_min =
        0;  // of the disk. The cache shrinks to leave them, even when it is not in use
  };

  DiskCache(std::unique_ptr<Objects> source, std::filesystem::path folder, Limits limits);

  Result<std::optional<Object>> stat(const std::string& path) override { return source_->stat(path); }
  Result<std::vector<Object>> list(const std::string& prefix) override { return source_->list(prefix); }
  Result<std::vector<std::string>> glob(const std::string& pattern) override {
    return source_->glob(pattern);
  }
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    return source_->read(object, offset, to);
  }
  Result<std::size_t> read_through_cache(const Object& object, std::uint64_t offset, std::span<std::byte> to,
                                         std::int64_t pass) override;

 private:
  struct Place {
    std::array<std::uint64_t, 2> object;
    std::uint64_t offset;
    auto operator<=>(const Place&) const = default;
  };
  // The first to be evicted is the least. It is kept across restarts as the file's time.
  using Rank = std::pair<std::int64_t, std::int64_t>;  // the pass, and a number that falls with each use
  struct Range {
    std::uint64_t bytes;
    Rank rank;
    bool written = true;
  };
  using Ranges = std::map<Place, Range>;  // those of one object do not overlap

  // These are called with the mutex held.
  // The range that holds the place, or else the next one of its object, or the end.
  Ranges::iterator at_or_after(const Place& place);
  Rank next_rank(std::int64_t pass);
  void insert(const Place& place, Range range);
  void erase(Ranges::iterator range);
  void forget(Ranges::iterator range);  // but leaves its file
  void shrink();

  void scan();
  bool load(const Place& range, std::uint64_t range_bytes, std::uint64_t offset, std::span<std::byte> to,
            Rank rank) const;
  void keep(Place place, ByteView bytes, std::int64_t pass);
  bool store(const Place& place, ByteView bytes, Rank rank) const;
  std::filesystem::path path_of(const Place& place, std::uint64_t bytes) const;
  std::uint64_t free_bytes() const;

  const std::unique_ptr<Objects> source_;
  const std::filesystem::path folder_;
  const Limits limits_;
  std::mutex mutex_;
  std::once_flag scanned_;
  Ranges ranges_;
  std::set<std::pair<Rank, Place>> ranks_;
  std::uint64_t bytes_ = 0;  // on disk
  std::int64_t uses_ = 0;
  std::jthread watcher_;  // last, so that it is joined first
};

}  // namespace tidewright::platform
