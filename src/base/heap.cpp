#include "base/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <new>
#include <span>
#include <string>

#ifdef TIDEWRIGHT_JEMALLOC

// cmake/jemalloc.cmake gives them these names.
extern "C" {
void* jemalloc_malloc(std::size_t bytes) noexcept;
void jemalloc_free(void* block) noexcept;
void jemalloc_sdallocx(void* block, std::size_t bytes, int flags) noexcept;
int jemalloc_mallctl(const char* name, void* old, std::size_t* old_bytes, void* value,
                     std::size_t value_bytes) noexcept;

// Each arena grows to hold its peak, and each of a node's many readers has a cache. Chunks come and go all
// the time, but the buffers in which wind is inflated are too large to keep.
const char* jemalloc_malloc_conf = "narenas:4,tcache_max:8192,oversize_threshold:5242880";
}

namespace {
constexpr unsigned arenas = 4;  // as above
bool uses_jemalloc = false;

// jemalloc never unmaps these, and each is larger than its arena's last, so they are few.
constexpr std::size_t region_bytes_min = 8 << 20;
constinit std::array<std::span<std::byte>, 512> regions;
constinit std::size_t region_count = 0;
constinit std::mutex regions_mutex;
constinit std::atomic<bool> has_huge_pages = false;
}

extern "C" void* jemalloc_mmap(void* at, std::size_t bytes, int protection, int flags, int file, off_t offset) {
  void* const mapped = ::mmap(at, bytes, protection, flags, file, offset);
  if (mapped == MAP_FAILED || at != nullptr || bytes < region_bytes_min) return mapped;
  const std::lock_guard lock(regions_mutex);
  if (region_count == regions.size()) return mapped;
  regions[region_count++] = {static_cast<std::byte*>(mapped), bytes};
  if (has_huge_pages) ::madvise(mapped, bytes, MADV_HUGEPAGE);
  return mapped;
}  // namespace

// The standard library's other forms call these, except those with an alignment, which keep to glibc.
void* operator new(std::size_t bytes) {
  void* const block = uses_jemalloc ? jemalloc_malloc(bytes) : std::malloc(bytes);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

void operator delete(void* block) noexcept { uses_jemalloc ? jemalloc_free(block) : std::free(block); }

void operator delete(void* block, std::size_t bytes) noexcept {
  uses_jemalloc&& block != nullptr ? jemalloc_sdallocx(block, bytes, 0) : std::free(block);
}

void tidewright::use_jemalloc() { uses_jemalloc = true; }

// jemalloc has one threshold for the blocks that it never keeps, and for free neighbours that it has joined.
// Only an arena that a thread has used can be given another.
void tidewright::keep_free_pages() {
  for (unsigned arena = arenas; uses_jemalloc && arena-- > 0;) {
    std::size_t never = SIZE_MAX;
    jemalloc_mallctl("thread.arena", nullptr, nullptr, &arena, sizeof arena);
    jemalloc_mallctl(("arena." + std::to_string(arena) + ".oversize_threshold").c_str(), nullptr, nullptr,
                     &never, sizeof never);
  }
}

void tidewright::set_huge_pages(bool are_wanted) {
  const std::lock_guard lock(regions_mutex);
  if (!uses_jemalloc || has_huge_pages.exchange(are_wanted) == are_wanted) return;
  for (const std::span<std::byte> region : std::span(regions).first(region_count))
    ::madvise(region.data(), region.size(), are_wanted ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
}

bool tidewright::wants_huge_pages() { return has_huge_pages; }

void tidewright::trim_heaps() {
  if (uses_jemalloc) jemalloc_mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);  // 4096 means all
  ::malloc_trim(0);
}

#else  // a sanitizer has a heap of its own

void tidewright::use_jemalloc() {}
void tidewright::keep_free_pages() {}
void tidewright::set_huge_pages(bool) {}
bool tidewright::wants_huge_pages() { return false; }
void tidewright::trim_heaps() {}

#endif
