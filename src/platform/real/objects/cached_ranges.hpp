// The disk cache's files, and which of them to keep. A range is a file with a checksum for each block.
// Nothing is synced. All calls but distrust() wait for the disk, so they are made through DiskCalls.
//
// A job never evicts what it has used itself, so a scan that is larger than the cache keeps its beginning.
// What earlier jobs used goes first from the earliest job, and first from that job's end: a repeat of it
// will come there last.
#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>

#include "base/bytes.hpp"
#include "platform/real/objects/disk_calls.hpp"

namespace tidewright::platform {

class CachedRanges {
 public:
  struct Limits {
    std::uint64_t bytes_max = 0;
    std::uint64_t free_bytes_min =
        0;  // of the disk. The cache shrinks to leave them, even when it is not in use
    std::uint64_t free_files_min = 0;  // likewise
  };

  using Hash = std::array<std::uint64_t, 2>;
  struct Place {
    Hash object;
    std::uint64_t offset;
    auto operator<=>(const Place&) const = default;
  };
  struct Piece {
    std::size_t bytes;
    bool was_read = false;
  };

  CachedRanges(std::filesystem::path folder, Limits limits);
  // Removes what a cache has made in the folder, and nothing else.
  static void remove(const std::filesystem::path& folder);

  // Fills the beginning of `to`, or says how much of its beginning is lacking.
  Piece read_first(const Place& place, std::span<std::byte> to, std::int64_t pass, Loan& loan);
  void keep(Place place, ByteView bytes, std::int64_t pass, Loan& loan);
  // What is kept of the object is not served again. Its files go with the next call, such as purge().
  void distrust(const Hash& object);
  void purge() { lock_index(); }
  // Gives way to results. It is to be called ten times a second.
  void tend();

 private:
  // The first to be evicted is the least. It is kept across restarts as the file's time.
  using Rank = std::pair<std::int64_t, std::int64_t>;  // the pass, and a number that falls with each use
  struct Range {
    std::uint64_t bytes;
    Rank rank;
    bool written = true;
  };
  using Ranges = std::map<Place, Range>;  // those of one object do not overlap

  // Takes the mutex, once the folder has been scanned, and erases what is distrusted.
  std::unique_lock<std::mutex> lock_index();

  // These are called with the mutex held.
  void scan();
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
  // False if the file is damaged or lost.
  bool load(const Place& range, std::uint64_t range_bytes, std::uint64_t offset, std::span<std::byte> to,
            Rank rank, Loan& loan) const;
  int store(const Place& place, ByteView bytes, Rank rank, Loan& loan) const;  // returns 0, or an errno
  std::filesystem::path path_of(const Place& place, std::uint64_t bytes) const {
    return folder_ / name_of(place, bytes);
  }

  const std::filesystem::path folder_;
  const Limits limits_;
  std::mutex mutex_;
  bool is_scanned_ = false;
  Ranges ranges_;
  std::set<std::pair<Rank, Place>> ranks_;
  std::uint64_t bytes_ = 0;  // on disk
  // Lower than usual for a while after the disk has refused a write.
  std::uint64_t bytes_max_ = limits_.bytes_max, ranges_max_;
  std::chrono::steady_clock::time_point gave_way_at_;
  std::int64_t uses_ = 0, watches_ = 0;

  std::mutex distrusted_mutex_;  // never held over a call to the disk
  std::set<Hash> distrusted_;    // when it is full, all objects are
};

}  // namespace tidewright::platform
