// One stretch of memory on huge pages, handed out first fit. Reusing it spares a page fault for
// every 4 KiB of every brick, and the huge pages spare most TLB misses while stepping.
// Workers map it read-only, so a brick that lies here reaches them without a copy.
#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/shared_memory.hpp"

namespace tidewright::supply {

class Arena : public std::enable_shared_from_this<Arena> {
 public:
  explicit Arena(std::size_t bytes);

  // Null if no gap is large enough. The room is given back, on any thread, with the last pointer.
  std::shared_ptr<float> allocate(std::size_t bytes);
  // Whether any of this room is on pages that are yet to be taken from the system. Taking one costs a
  // millisecond or so, which is why `allocate` leaves it to `populate`. The room may be written meanwhile.
  bool is_fresh(const float* values, std::size_t bytes);
  void populate(const float* values, std::size_t bytes);
  // Gives the memory of the gaps back to the system.
  void trim();

 private:
  void release(std::size_t offset, std::size_t bytes);

  const std::shared_ptr<SharedMemory> memory_;
  std::mutex mutex_;
  std::vector<bool> populated_;              // by huge page
  std::map<std::size_t, std::size_t> gaps_;  // offset, size
};

}  // namespace tidewright::supply
