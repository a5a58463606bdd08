// Zarr takes a chunk that is not there for fill values, so a lost chunk would pass for missing data or calm.
// `submit` therefore notes the size and stamp of each of an array's objects, and which are absent. If the job
// has no room for that, it keeps a hash for each group of neighbours. A node then looks the whole group up
// again before it reads any of it.
#pragma once

#include "dataset/container.hpp"
#include "dataset/recent.hpp"
#include "dataset/zarr/metadata.hpp"

namespace tidewright::dataset::zarr {

// An array's objects: its chunks, or its shards.
struct ObjectGrid {
  std::string folder;
  const Storage& storage;
  Shape places;

  std::string path_of(const Shape& place) const { return folder + "/" + storage.key_of(place); }
};

class Pin {
 public:
  using Found = std::optional<platform::Object>;

  // `needed` counts objects along its dimension. A large array is pinned only there.
  static Result<Pin> make(platform::Objects& objects, const ObjectGrid& grid, Needed needed,
                          std::uint64_t metadata_hash);
  // Of the same objects, with the checksums that `needed` allows. It fails if any has changed.
  Result<Pin> renewed(platform::Objects& objects, const ObjectGrid& grid, const Needed& needed) const;

  std::uint64_t bytes() const { return bytes_.value_or(0); }  // of its objects
  bool has_checksums() const { return !as_found_; }           // for all of them
  std::uint64_t metadata_hash() const { return metadata_hash_; }
  // Nothing if it was never written. `unavailable` if it or another of its group has gone, and `failure` if
  // one has changed. Safe on any thread.
  Result<Found> find(platform::Objects& objects, const ObjectGrid& grid, const Shape& place) const;
  // The most that it will come to hold, beyond what is stored.
  std::size_t cache_bytes() const { return groups_.empty() ? 0 : checked_bytes_max; }

  void fields(auto& visit) {
    visit(1, metadata_hash_);
    visit(2, first_);
    visit(3, count_);
    visit(4, absent_);
    visit(5, exact_);
    visit.retired(6);
    visit(7, newest_);
    visit(8, hash_);
    visit(9, group_size_);
    visit(10, groups_);
    visit(100, editions_);
    visit(101, samples_);
    visit(102, are_samples_whole_);
    visit(103, samples_of_groups_);
    visit(104, checksums_);
    visit(105, checksums_of_groups_);
    visit(106, editions_of_groups_);
    visit(107, bytes_);
    visit(108, as_found_);
  }

 private:
  using Group = std::vector<Found>;
  static constexpr std::size_t checked_bytes_max = 1 * MiB;

  // The objects with numbers from `first` on. What a listing leaves out is asked about too, unless the
  // listing has the summary that is `expected`.
  Result<Group> look_up(platform::Objects& objects, const ObjectGrid& grid, std::uint64_t first,
                        std::uint64_t count, std::optional<std::uint64_t> expected = {}) const;
  // Notes every object in the box. Returns a hash of them as they were found.
  Result<std::uint64_t> note_all(platform::Objects& objects, const ObjectGrid& grid, const Needed& needed);
  std::string path_of(const ObjectGrid& grid, std::uint64_t number) const;
  void note_exactly(std::uint64_t number, const Found& found);
  void note_group(std::span<const Found> group, bool is_url);
  Result<std::shared_ptr<const Group>> check_group(platform::Objects& objects, const ObjectGrid& grid,
                                                   std::uint64_t index) const;

  std::uint64_t metadata_hash_ = 0;
  Shape first_, count_;  // the box of objects that is pinned, within which they are numbered
  // Either these two, or the groups.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> absent_;  // ranges of numbers, without their ends
  std::vector<std::pair<std::uint64_t, std::int64_t>> exact_;    // sizes and stamps
  std::vector<std::uint32_t> editions_;                          // beside them, but not in a bucket
  std::vector<std::uint32_t> samples_;                           // beside them. 0 for none
  std::optional<bool> are_samples_whole_;
  std::vector<Bytes> checksums_;  // beside them, in place of samples
  // Hashes of what the objects of each group have of these. 0 for none
  std::vector<std::uint32_t> samples_of_groups_, checksums_of_groups_, editions_of_groups_;
  std::uint64_t group_size_ = 0;
  std::vector<std::uint64_t> groups_;  // a hash of its objects, and in the lowest bits how many are absent
  std::int64_t newest_ = 0;            // of the stamps. A file that is written later is newer
  std::uint64_t hash_ = 0;             // of all that was found, so that a changed store is another dataset
  // Only `submit` uses these two, so older jobs may lack them.
  std::optional<std::uint64_t> bytes_;
  std::optional<std::uint64_t> as_found_;  // what note_all() returned, unless all objects have checksums

  std::shared_ptr<Recent<std::uint64_t, Group>> checked_ =
      std::make_shared<Recent<std::uint64_t, Group>>(checked_bytes_max);
};

}  // namespace tidewright::dataset::zarr
