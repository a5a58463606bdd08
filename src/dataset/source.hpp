// Fills bricks on one machine, with no cluster: from a formula, or straight from the files.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <set>

#include "dataset/dataset.hpp"

namespace tidewright::dataset {

// For decoding, where no --field-memory rules. A larger piece is decoded a part at a time, in thrice as long.
constexpr std::size_t piece_scratch_bytes_max = 64 * MiB, all_scratch_bytes_max = 256 * MiB;

// Safe on any thread. The bricks must outlive it.
class Source {
 public:
  // Neighbouring bricks need the same slabs, so it keeps the last `slab_bytes_max` of them, or one slab.
  // A brick is filled on that many `threads`, and on several in any case if they must wait for a server.
  Source(const field::Bricks& bricks, std::size_t slab_bytes_max, std::size_t threads = 1);

  // Succeeds only if no step of the run samples a slab whose values are refused. Safe on any thread.
  using Excuse = std::function<Result<>()>;
  // From now on fill() leaves NaN for such a slab, if the excuse succeeds. Call it before any other thread
  // has this.
  void spare_unneeded(Excuse excuse) { excuse_ = std::move(excuse); }

  // `values` has room for Bricks::floats_max(). The errors are those of Dataset::read().
  // The snapshot's last brick leaves none of its slabs, so that the next can have their memory.
  Result<> fill(field::BrickKey key, float* values, bool is_last = false);
  // Fills only that one, and leaves the rest of `values` as it was.
  Result<> fill_scalar(field::BrickKey key, std::uint32_t variable, float* values);

 private:
  using Kept = std::list<std::pair<field::SlabKey, field::SharedSlab>>;

  // Of these, the outer error is that of a read, and the inner one a refusal of the values that were read.
  Result<Result<>> paste(field::BrickKey key, std::vector<field::Part> parts, float* values,
                         bool is_last = false);
  Result<Result<field::SharedSlab>> slab_of(field::SlabKey key, const std::set<field::SlabKey>& wanted);
  std::vector<field::SlabKey> worth_reading_with(field::SlabKey key,
                                                 const std::set<field::SlabKey>& wanted) const;
  void forget(field::SlabKey key);
  void keep(field::SlabKey key, field::SharedSlab slab);

  const field::Bricks& bricks_;
  const std::size_t bytes_max_, threads_;
  const std::unique_ptr<platform::Objects> objects_;
  const Dataset dataset_;
  Excuse excuse_;  // may be empty
  Pages pages_;
  std::mutex mutex_;  // for all that follows
  std::condition_variable was_read_;
  std::set<field::SlabKey> being_read_;
  std::size_t bytes_being_read_ = 0, scratch_bytes_ = 0;
  Kept by_age_;
  std::map<field::SlabKey, Kept::iterator> by_key_;
  std::size_t bytes_ = 0;
};

}  // namespace tidewright::dataset
