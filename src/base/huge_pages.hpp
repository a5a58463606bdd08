// In a virtual machine, the first touch of each small page costs more than filling it.
#pragma once

#include <sys/mman.h>

#include <memory>

namespace tidewright {

// For a large block that will be written from end to end.
inline void prefer_huge_pages(void* block, std::size_t bytes) {
  constexpr std::size_t page = 2 << 20;
  if (std::align(page, page, block, bytes)) madvise(block, bytes / page * page, MADV_HUGEPAGE);
}

}  // namespace tidewright
