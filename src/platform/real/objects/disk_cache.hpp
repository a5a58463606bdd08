// Keeps the ranges that a node has read on its own disk, as they are stored, for later jobs and restarts.
//
// A range is named by its object's path, size and stamp, and a file's edition on this machine, so a changed
// source is never served. It is a file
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
    std::uint64_t free_files_min = 0;  // likewise
  };

  DiskCache(std::unique_ptr<Objects> source, std::filesystem::path folder, Limits limits);
  // Removes what a cache has made in the folder, and nothing else.
  static void remove(const std::filesystem::path& folder);

  Result<std::optional<Object>> stat(const std::string& path) override { return source_->stat(path); }
  Result<std::vector<Object>> list(const std::string& prefix) override { return source_->list(prefix); }
  Result<Globbed> glob(const std::string& pattern) override { return source_->glob(pattern); }
  Result<> read(const Object& object, std::uint64_t offset, std::span<std::byte> to) override {
    return source_->read(object, offset, to);
  }
  Result<std::size_t> read_through_cache(const Object& object, std::uint64_t offset, std::span<std::byte> to,
                                         std::int64_t pass) override;
  void distrust(const Object& object) override;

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
  void evict();
  void shrink();
  void give_way();

  // Visits the files that are named as ranges are, with their places and sizes.
  static void for_each_file(const std::filesystem::path& folder, const auto& visit);
  static std::filesystem::path name_of(const Place& place, std::uint64_t bytes);
  void watch(const std::stop_token& stop);
  void scan();
  bool load(const Place& range, std::uint64_t range_bytes, std::uint64_t offset, std::span<std::byte> to,
            Rank rank) const;
  void keep(Place place, ByteView bytes, std::int64_t pass);
  int store(const Place& place, ByteView bytes, Rank rank) const;  // returns 0, or an errno
  std::filesystem::path path_of(const Place& place, std::uint64_t bytes) const {
    return folder_ / name_of(place, bytes);
  }

  const std::unique_ptr<Objects> source_;
  const std::filesystem::path folder_;
  const Limits limits_;
  std::mutex mutex_;
  std::once_flag scanned_;
  Ranges ranges_;
  std::set<std::pair<Rank, Place>> ranks_;
  std::uint64_t bytes_ = 0;  // on disk
  // Lower than usual for a while after the disk has refused a write.
  std::uint64_t bytes_max_ = limits_.bytes_max, ranges_max_;
  std::chrono::steady_clock::time_point gave_way_at_;
  std::int64_t uses_ = 0;
  std::jthread watcher_;  // last, so that it is joined first
};

}  // namespace tidewright::platform
