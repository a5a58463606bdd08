#include "node/heap.hpp"

#include <malloc.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdlib>
#include <mutex>
#include <new>
#include <utility>

#include "base/bytes.hpp"

namespace tidewright::node {
namespace {

// Smaller blocks are kept by glibc for each thread, and larger ones are mapped.
constexpr std::size_t block_bytes_min = KiB, block_bytes_max = 4 * MiB;
constexpr std::size_t spare_bytes_per_thread = 4 * MiB;
constexpr int size_bits = 3;  // eight sizes to each doubling

// Of the largest size that is no more than `bytes`.
constexpr std::size_t shelf_of(std::size_t bytes) {
  const int shift = std::bit_width(bytes) - 1 - size_bits;
  return (std::size_t(shift) << size_bits) + (bytes >> shift);
}
constexpr std::size_t size_on(std::size_t shelf) {
  return (shelf % (1 << size_bits) + (1 << size_bits)) << ((shelf >> size_bits) - 1);
}

// Freed blocks of one size, the latest first. Each begins with the address of the next.
struct alignas(64) Shelf {
  std::mutex mutex;
  void* top = nullptr;
};

constinit std::array<Shelf, shelf_of(block_bytes_max) + 1> shelves;
constinit std::atomic<std::size_t> spare_bytes = 0, spare_bytes_max = 0, next_to_thin = 0;

void* take(std::size_t shelf) {
  Shelf& from = shelves[shelf];
  const std::scoped_lock lock(from.mutex);
  void* const block = from.top;
  if (block == nullptr) return nullptr;
  from.top = *static_cast<void**>(block);
  spare_bytes -= size_on(shelf);
  return block;
}

void put(std::size_t shelf, void* block) {
  Shelf& on = shelves[shelf];
  const std::scoped_lock lock(on.mutex);
  *static_cast<void**>(block) = std::exchange(on.top, block);
  spare_bytes += size_on(shelf);
}

bool is_shelved(std::size_t bytes) {
  return bytes >= block_bytes_min && bytes < block_bytes_max &&
         spare_bytes_max.load(std::memory_order_relaxed) > 0;
}

}  // namespace

void* allocate(std::size_t bytes) {
  if (!is_shelved(bytes)) return std::malloc(bytes);
  const std::size_t shelf = shelf_of(bytes - 1) + 1;
  void* const block = take(shelf);
  return block != nullptr ? block : std::malloc(size_on(shelf));
}

void release(void* block) {
  const std::size_t bytes = ::malloc_usable_size(block);
  if (!is_shelved(bytes)) return std::free(block);
  put(shelf_of(bytes), block);
  // The shelves give way in turn, so sizes that are no longer asked for die out.
  while (spare_bytes > spare_bytes_max) std::free(take(next_to_thin++ % shelves.size()));
}

void tune_heap(std::size_t threads) { spare_bytes_max = threads * spare_bytes_per_thread; }

}  // namespace tidewright::node

void* operator new(std::size_t bytes) {
  if (void* block = tidewright::node::allocate(bytes)) return block;
  throw std::bad_alloc();
}
void operator delete(void* block) noexcept { tidewright::node::release(block); }
void operator delete(void* block, std::size_t) noexcept { tidewright::node::release(block); }
