// Zarr takes a chunk that is not there for fill values, so a lost chunk would pass for missing data or calm.
// `submit` therefore notes which of an array's objects exist, and as much about each as the job has room for.
#pragma once

#include "dataset/container.hpp"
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
  // `needed` counts objects along its dimension. A large array is pinned only there.
  static Result<Pin> make(platform::Objects& objects, const ObjectGrid& grid, Needed needed,
                          std::uint64_t metadata_hash);

  std::uint64_t metadata_hash() const { return metadata_hash_; }
  // Nothing if it was never written. `unavailable` if it has gone, and `failure` if it has changed.
  Result<std::optional<platform::Object>> find(platform::Objects& objects, const ObjectGrid& grid,
                                               const Shape& place) const;

  void fields(auto& visit) {
    visit(1, metadata_hash_);
    visit(2, first_);
    visit(3, count_);
    visit(4, absent_);
    visit(5, exact_);
    visit(6, marks_);
    visit(7, newest_);
    visit(8, hash_);
  }

 private:
  void note(std::uint64_t number, const std::optional<platform::Object>& object, std::size_t bytes_max);

  std::uint64_t metadata_hash_ = 0;
  Shape first_, count_;  // the box of objects that is pinned, within which they are numbered
  std::vector<std::pair<std::uint64_t, std::uint64_t>> absent_;  // ranges of numbers, without their ends
  // Each object's size and stamp, if there is room. Or else a byte of their hash, if there is room for that.
  std::vector<std::pair<std::uint64_t, std::int64_t>> exact_;
  Bytes marks_;
  std::int64_t newest_ = 0;  // of the stamps. A file that is written later is newer
  std::uint64_t hash_ = 0;   // of all sizes and stamps, so that a changed store is another dataset
};

}  // namespace tidewright::dataset::zarr
