// Room for one job's bricks, on huge pages. Reusing it spares a page fault for every 4 KiB of every brick,
// and the huge pages spare most TLB misses while stepping.
// The job's workers map all of it read-only, so a brick reaches them without a copy. Nothing of another job
// may ever lie here.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "base/shared_memory.hpp"

namespace tidewright::supply {

class Arena : public std::enable_shared_from_this<Arena> {
 public:
  Arena(std::size_t bytes, std::size_t brick_bytes);

  // Null if it is full. The room is given back, on any thread, with the last pointer. Each page that must be
  // taken from the system costs a millisecond or so.
  std::shared_ptr<float> allocate();
  std::size_t taken_bytes() const { return taken_bytes_; }  // in use, or spare
  // Of the room that was given back, and still takes memory.
  std::size_t spare_bytes() const { return spare_bytes_; }
  // Gives that to the system.
  void trim();

 private:
  void populate(std::size_t offset);
  void release(std::size_t offset);

  const std::shared_ptr<SharedMemory> memory_;
  const std::size_t stride_;
  std::mutex mutex_;
  std::vector<bool> populated_;            // by huge page
  std::set<std::size_t> spare_, trimmed_;  // the offsets of free room before `end_`
  std::size_t end_ = 0;
  std::atomic<std::size_t> spare_bytes_ = 0, taken_bytes_ = 0;
};

}  // namespace tidewright::supply
