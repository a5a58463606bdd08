// Memory for slabs and for decoding. Large blocks get pages of their own: on the heap, small blocks settle
// in the holes that evicted slabs leave, and the heap grows beyond what is cached. The pages are used
// again, since the kernel takes longer to clear new ones than to copy a slab into them.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

namespace tidewright::dataset {

// Safe on any thread. What is in use and what is kept are together no more than was once in use, or than
// the allowance.
class Pages {
 public:
  // Within it, spare blocks do not make way for those of other sizes.
  void allow(std::size_t bytes) { allowed_bytes_ = bytes; }
  // Frees spare blocks until it is within the allowance, or has none. That may take a good part of a second.
  void trim();
  // The pointer may outlive this. What is held only briefly can well be larger than was asked.
  std::shared_ptr<float> allocate(std::size_t floats, std::size_t excess_floats_max = 0);

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(float* values) const;
  };
  using Mapping = std::unique_ptr<float, Unmap>;
  struct Spares {
    ~Spares();
    std::mutex mutex;
    std::multimap<std::size_t, Mapping> by_bytes;
    std::size_t mapped_bytes = 0;        // spare or in use
    Mapping reserve{nullptr, Unmap{0}};  // not yet touched
  };
  // Lasts as long as any small block.
  struct Heap {
    ~Heap();
    std::atomic<std::size_t> bytes_taken = 0, bytes_in_use = 0;
  };

  Mapping take_spare(std::size_t bytes, std::size_t bytes_max);
  float* take_fresh(std::size_t bytes);

  std::atomic<std::size_t> allowed_bytes_ = 0;
  std::shared_ptr<Spares> spares_ = std::make_shared<Spares>();
  std::shared_ptr<Heap> heap_ = std::make_shared<Heap>();
};

}  // namespace tidewright::dataset
