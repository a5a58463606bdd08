// Filling a brick from where its values come from: a formula, or straight from the files.
#pragma once

#include <list>
#include <map>
#include <mutex>

#include "field/brick.hpp"
#include "field/netcdf/pages.hpp"
#include "field/slab.hpp"

namespace tidewright::field {

// Safe on any thread. The bricks must outlive it.
class Source {
 public:
  // Neighbouring bricks need the same slabs, so it keeps the last `slab_bytes_max` of them, or one slab.
  Source(const Bricks& bricks, std::size_t slab_bytes_max) : bricks_(bricks), bytes_max_(slab_bytes_max) {}

  // `values` has room for Bricks::floats_max(). `unavailable` if a file cannot be read just now, and
  // `failure` if it is no longer the file that the job pinned.
  Result<> fill(BrickKey key, float* values);

 private:
  using Kept = std::list<std::pair<SlabKey, SharedSlab>>;

  Result<SharedSlab> slab_of(SlabKey key);
  void keep(SlabKey key, SharedSlab slab);

  const Bricks& bricks_;
  const std::size_t bytes_max_;
  std::mutex mutex_;
  netcdf::Pages pages_;
  Kept by_age_;
  std::map<SlabKey, Kept::iterator> by_key_;
  std::size_t bytes_ = 0;
};

}  // namespace tidewright::field
