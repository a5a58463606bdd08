#include "physics/strands.hpp"

#include <sys/mman.h>

namespace tidewright::physics {

Stacks::Stacks() {
  void* mapping = mmap(nullptr, count * bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return;
  mapping_ = static_cast<std::byte*>(mapping);
  madvise(mapping_, count * bytes, MADV_NOHUGEPAGE);
  for (int stack = 0; stack < count; ++stack) mprotect(mapping_ + stack * bytes, 64 << 10, PROT_NONE);
}

Stacks::~Stacks() {
  if (mapping_) munmap(mapping_, count * bytes);
}

}  // namespace tidewright::physics
