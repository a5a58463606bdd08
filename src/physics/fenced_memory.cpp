#include "physics/fenced_memory.hpp"

#include <sys/mman.h>

namespace tidewright::physics {
namespace {

constexpr std::size_t fence_bytes = MiB;

}  // namespace

FencedMemory::FencedMemory(std::size_t bytes) {
  if (bytes <= 1 || map(bytes)) return;  // nothing, or one empty State, is not worth a mapping
  unfenced_.resize(bytes + page_bytes, std::byte{0});
  void* place = unfenced_.data();
  std::size_t room = unfenced_.size();
  data_ = static_cast<std::byte*>(std::align(page_bytes, bytes, place, room));
}

std::unique_ptr<FencedMemory> FencedMemory::if_granted(std::size_t bytes) {
  auto memory = std::make_unique<FencedMemory>(0);
  return memory->map(bytes) ? std::move(memory) : nullptr;
}

FencedMemory::~FencedMemory() {
  if (usable_bytes_ > 0) munmap(data_ - fence_bytes, usable_bytes_ + 2 * fence_bytes);
}

bool FencedMemory::map(std::size_t bytes) {
  bytes = (bytes + page_bytes - 1) / page_bytes * page_bytes;
  void* mapping = mmap(nullptr, bytes + 2 * fence_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return false;
  std::byte* usable = static_cast<std::byte*>(mapping) + fence_bytes;
  if (mprotect(usable, bytes, PROT_READ | PROT_WRITE) != 0) {
    munmap(mapping, bytes + 2 * fence_bytes);
    return false;
  }
  data_ = usable;
  usable_bytes_ = bytes;
  return true;
}

bool FencedMemory::freeze() { return usable_bytes_ > 0 && mprotect(data_, usable_bytes_, PROT_READ) == 0; }

bool FencedMemory::hide() { return usable_bytes_ > 0 && mprotect(data_, usable_bytes_, PROT_NONE) == 0; }

}  // namespace tidewright::physics
