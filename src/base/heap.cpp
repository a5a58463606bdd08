#include "base/heap.hpp"

#include <malloc.h>

#include <cstdlib>
#include <new>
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

void tidewright::trim_heaps() {
  if (uses_jemalloc) jemalloc_mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);  // 4096 means all
  ::malloc_trim(0);
}

#else  // a sanitizer has a heap of its own

void tidewright::use_jemalloc() {}
void tidewright::keep_free_pages() {}
void tidewright::trim_heaps() {}

#endif
