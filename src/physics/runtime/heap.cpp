// A heap for each loaded physics, so that writing past the end of a block cannot damage the node's.
// The linker sends the physics' calls of new, malloc and the rest to these __wrap_ functions.
//
// The guard may jump out of here at any instruction, so there are no locks: each thread has its own
// lists of free blocks. And nothing that lies in the heap is believed unless its seal is whole.
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <new>
#include <utility>

#include "physics/runtime/give_up.hpp"
#include "physics/runtime/heap.hpp"

// NOLINTBEGIN(bugprone-reserved-identifier): the linker chooses these names
extern "C" {
void __real_free(void*);
void* __real_realloc(void*, std::size_t);
void* __real__Znwm(std::size_t);
void __real__ZdlPv(void*);
void __real__ZdaPv(void*);
void __real__ZdlPvSt11align_val_t(void*, std::align_val_t);
}

// The lists stay the thread's, even where each lane has the physics' other variables (thread_locals.cpp).
asm(".set __tls_get_addr, __real___tls_get_addr");

namespace tidewright {
namespace {

using Address = std::uintptr_t;
constexpr std::size_t page_bytes = 4096, fence_bytes = 1 << 20, heap_bytes = std::size_t{4} << 30;
constexpr std::size_t reserved_bytes = fence_bytes + heap_bytes + fence_bytes;

// The linker puts this section last, so the fence stops a write past the end of a static array.
[[gnu::section(".lbss")]] constinit struct alignas(page_bytes) {
  std::byte fence[fence_bytes];
  std::atomic<Address> reserved;  // from the first allocation on; what is not yet used cannot be touched
  std::atomic<std::size_t> used_bytes;
  std::atomic<bool> used_the_nodes;
  HeapMode mode;
  std::size_t frozen_bytes;
} heap{};

[[gnu::constructor(101)]] void raise_fence() { mprotect(heap.fence, fence_bytes, PROT_NONE); }
[[gnu::destructor(101)]] void release_heap() {
  if (heap.reserved != 0) munmap(std::bit_cast<void*>(heap.reserved.load()), reserved_bytes);
}

// A block is 2^order bytes, and so aligned. In use it holds padding, a Label, the bytes asked for, and
// the label's seal again. When free it begins with a Label whose value is the next free block.
struct Label {
  std::uint64_t value, seal;
};
constexpr int order_min = 6, order_max = 31;
constexpr std::uint64_t in_use = 0x9e3779b97f4a7c15, not_in_use = 0xbf58476d1ce4e5b9;
constinit thread_local Address free_blocks[order_max + 1]{};
static_assert(sizeof free_blocks == heap_thread_local_bytes);

Label& label_at(Address at) { return *std::bit_cast<Label*>(at); }
std::uint64_t seal_of(Address at, std::uint64_t value, std::uint64_t kind) { return (at + value) * kind; }

Address reserve() {
  Address reserved = heap.reserved;
  if (reserved != 0) return reserved;
  // Not under the name mmap, so that a physics that calls that can be told by its imports.
  void* mine = mmap64(nullptr, reserved_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mine == MAP_FAILED) return 0;
  if (heap.reserved.compare_exchange_strong(reserved, std::bit_cast<Address>(mine))) return heap.reserved;
  munmap(mine, reserved_bytes);
  return reserved;
}

Address take_new_blocks(std::size_t bytes) {
  const Address reserved = reserve(), begin = reserved + fence_bytes;
  if (reserved == 0) return 0;
  std::size_t used = heap.used_bytes;
  Address block = 0;
  do {
    block = (begin + used + bytes - 1) & -bytes;
    if (heap.mode == HeapMode::frozen && block + bytes - begin > heap.frozen_bytes + heap_unfrozen_bytes_max)
      give_up("allocated too much to take turns");
    if (block + bytes - begin > heap_bytes) return 0;
  } while (!heap.used_bytes.compare_exchange_weak(used, block + bytes - begin));
  // With what was skipped, so that the heap stays one mapping.
  const bool usable =
      mprotect(std::bit_cast<void*>(begin + used), block + bytes - begin - used, PROT_READ | PROT_WRITE) == 0;
  return usable ? block : 0;
}

void put_block(Address block, int order) {
  label_at(block) = {free_blocks[order], seal_of(block, free_blocks[order], not_in_use)};
  std::atomic_signal_fence(std::memory_order_release);
  free_blocks[order] = block;
}

Address take_block(int order) {
  // A damaged list is dropped in silence. This particle is not the one to blame.
  if (const Address block = std::exchange(free_blocks[order], 0)) {
    if (const Label label = label_at(block); label.seal == seal_of(block, label.value, not_in_use)) {
      free_blocks[order] = label.value;
      return block;
    }
  }
  const std::size_t bytes = std::size_t{1} << order, all_bytes = std::max(bytes, 4 * page_bytes);
  const Address first = take_new_blocks(all_bytes);
  for (std::size_t at = all_bytes - bytes; first != 0 && at > 0; at -= bytes) put_block(first + at, order);
  return first;
}

void* allocate(std::size_t bytes, std::size_t alignment = 0) {
  if (bytes > heap_bytes || alignment > heap_bytes) return nullptr;
  const std::size_t offset = std::bit_ceil(std::max(alignment, sizeof(Label)));
  const int order = std::max<int>(order_min, std::bit_width(offset + bytes + sizeof(Label::seal) - 1));
  const Address block = order <= order_max ? take_block(order) : 0;
  if (block == 0) return nullptr;
  const std::uint64_t value = bytes << 8 | order, seal = seal_of(block + offset, value, in_use);
  label_at(block + offset - sizeof(Label)) = {value, seal};
  std::memcpy(std::bit_cast<void*>(block + offset + bytes), &seal, sizeof seal);
  return std::bit_cast<void*>(block + offset);
}

void* allocate_or_throw(std::size_t bytes, std::size_t alignment = 0) {
  if (void* memory = allocate(bytes, alignment)) return memory;
  throw std::bad_alloc();
}

// What the C and C++ libraries allocated for the physics is not, and goes back to them.
bool is_ours(void* memory) {
  const Address reserved = heap.reserved;
  return reserved != 0 && std::bit_cast<Address>(memory) - reserved < reserved_bytes;
}

Label& checked_label(void* memory) {
  const auto at = std::bit_cast<Address>(memory);
  Label& label = label_at(at - sizeof(Label));
  if (label.seal != seal_of(at, label.value, in_use))
    give_up("freed memory twice, or wrote outside a std::vector or other memory that it had allocated");
  if (std::memcmp(std::bit_cast<void*>(at + (label.value >> 8)), &label.seal, sizeof label.seal) != 0)
    give_up("wrote past the end of a std::vector, or of other memory that it had allocated");
  return label;
}

void release(void* memory) {
  const int order = std::exchange(checked_label(memory), {}).value & 0xff;
  put_block(std::bit_cast<Address>(memory) >> order << order, order);
}

}  // namespace

HeapMode heap_mode() { return heap.mode; }

bool tidewright_set_heap_mode(HeapMode mode) {
  const bool frozen = mode == HeapMode::frozen;
  if (frozen && heap.used_the_nodes) return false;
  heap.mode = mode;
  heap.frozen_bytes = heap.used_bytes;
  std::ranges::fill(free_blocks, 0);
  return heap.used_bytes == 0 || mprotect(std::bit_cast<void*>(heap.reserved + fence_bytes), heap.used_bytes,
                                          frozen ? PROT_READ : PROT_READ | PROT_WRITE) == 0;
}

// For new_allocator.h.
extern "C" void* tidewright_allocate_text(std::size_t bytes) {
  if (heap.mode != HeapMode::ordinary) return allocate_or_throw(bytes);
  heap.used_the_nodes.store(true, std::memory_order_relaxed);
  return __real__Znwm(bytes);
}

// compiler.cpp lists these. Some forms differ only in a last argument that is not needed.
#define ALSO(name, as) [[gnu::alias("__wrap_" #as)]] decltype(__wrap_##as) __wrap_##name

extern "C" {

void* __wrap_malloc(std::size_t bytes) { return allocate(bytes); }
void* __wrap_aligned_alloc(std::size_t alignment, std::size_t bytes) { return allocate(bytes, alignment); }
int __wrap_posix_memalign(void** memory, std::size_t alignment, std::size_t bytes) {
  *memory = allocate(bytes, alignment);
  return *memory ? 0 : ENOMEM;
}
void* __wrap_calloc(std::size_t count, std::size_t each) {
  std::size_t bytes = 0;
  void* memory = __builtin_mul_overflow(count, each, &bytes) ? nullptr : allocate(bytes);
  return memory ? std::memset(memory, 0, bytes) : nullptr;
}
void* __wrap_realloc(void* old, std::size_t bytes) {
  if (old && !is_ours(old)) return __real_realloc(old, bytes);
  void* memory = allocate(bytes);
  if (!old || !memory) return memory;
  std::memcpy(memory, old, std::min(bytes, checked_label(old).value >> 8));
  release(old);
  return memory;
}
void __wrap_free(void* memory) { is_ours(memory) ? release(memory) : __real_free(memory); }

// The operators new and delete: nw and dl for one object, na and da for an array.
void* __wrap__Znwm(std::size_t bytes) { return allocate_or_throw(bytes); }
void* __wrap__ZnwmSt11align_val_t(std::size_t bytes, std::size_t alignment) {
  return allocate_or_throw(bytes, alignment);
}
void __wrap__ZdlPv(void* memory) { is_ours(memory) ? release(memory) : __real__ZdlPv(memory); }
void __wrap__ZdaPv(void* memory) { is_ours(memory) ? release(memory) : __real__ZdaPv(memory); }
void __wrap__ZdlPvSt11align_val_t(void* memory, std::align_val_t alignment) {
  is_ours(memory) ? release(memory) : __real__ZdlPvSt11align_val_t(memory, alignment);
}
void __wrap__ZdlPvmSt11align_val_t(void* memory, std::size_t, std::align_val_t alignment) {
  __wrap__ZdlPvSt11align_val_t(memory, alignment);
}
ALSO(_Znam, _Znwm);
ALSO(_ZnamSt11align_val_t, _ZnwmSt11align_val_t);
ALSO(_ZdlPvm, _ZdlPv);
ALSO(_ZdaPvm, _ZdaPv);
ALSO(_ZdaPvSt11align_val_t, _ZdlPvSt11align_val_t);
ALSO(_ZdaPvmSt11align_val_t, _ZdlPvmSt11align_val_t);
}
// NOLINTEND(bugprone-reserved-identifier)

}  // namespace tidewright
