#include "physics/lane_stacks.hpp"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <bit>
#include <cstddef>
#include <utility>

#include "physics/runtime/thread_locals.hpp"

// Leaves this lane's stack, and goes on from where the next was left. It ends with a jump: the processor
// expects a `ret` to go back to the latest call, and would be wrong at every turn.
extern "C" tidewright::detail::Round::Turn tidewright_pass(tidewright::detail::Round::Turn);
// Where a new stack goes on from. It calls %r12 with %rbx and the lane.
extern "C" void tidewright_begin_stack();
asm(R"(
  .pushsection .text
  .set .Lnext, 2112
  .set .Lstack_pointers, 2376
  .p2align 6
tidewright_pass:
  push %rbp; push %rbx; push %r12; push %r13; push %r14; push %r15
  mov %rsp, .Lstack_pointers(%rdi,%rsi,8)
  mov .Lnext(%rdi,%rsi,8), %rdx
  mov .Lstack_pointers(%rdi,%rdx,8), %rsp
  mov %rdi, %rax
  pop %r15; pop %r14; pop %r13; pop %r12; pop %rbx; pop %rbp
  pop %rcx
  jmp *%rcx
tidewright_begin_stack:
  mov %rbx, %rdi
  mov %rdx, %rsi
  call *%r12
  .popsection
)");

namespace tidewright::physics {
namespace {

// What tidewright_pass leaves on a stack.
struct Left {
  void *r15, *r14, *r13;
  void (*r12)(void*, std::size_t);
  void *rbx, *rbp;
  void (*go_on)();
};

constexpr std::size_t stack_bytes = MiB;  // only what is touched takes memory
constexpr std::size_t fence_bytes = MiB,
                      all_bytes = batch_size_max * (stack_bytes + fence_bytes) - fence_bytes;
// By a page and some lines, or the stacks' tops would share one set of the TLB and a few of the cache.
constexpr std::size_t stagger_bytes = 4 * KiB + std::size_t{9} * 64;

static_assert(stack_bytes + fence_bytes == ThreadLocalPlaces::stack_spacing_bytes);

std::byte* top_of(const FencedMemory& memory, std::size_t lane) {
  return memory.data() + lane * (stack_bytes + fence_bytes) + stack_bytes;
}

// Tells AddressSanitizer where the stack is, which it must know when an exception is thrown. To it,
// all the lanes' are one. Returns where it was.
std::optional<ByteView> declare_stack([[maybe_unused]] ByteView stack) {
#ifdef __SANITIZE_ADDRESS__
  void* saved = nullptr;
  const void* bottom = nullptr;
  std::size_t bytes = 0;
  __sanitizer_start_switch_fiber(&saved, stack.data(), stack.size());
  __sanitizer_finish_switch_fiber(saved, &bottom, &bytes);
  return ByteView(static_cast<const std::byte*>(bottom), bytes);
#else
  return std::nullopt;
#endif
}

}  // namespace

std::unique_ptr<FencedMemory> LaneStacks::map() {
  std::unique_ptr<FencedMemory> memory = FencedMemory::if_granted(all_bytes);
  for (std::size_t lane = 0; memory && lane + 1 < batch_size_max; ++lane) {
    if (mprotect(top_of(*memory, lane), fence_bytes, PROT_NONE) != 0) return nullptr;
  }
  return memory;
}

LaneStacks::LaneStacks(std::unique_ptr<FencedMemory> memory, Life life, void* argument)
    : memory_(std::move(memory)) {
  static_assert(offsetof(Relay, next) == 2112 && offsetof(Relay, stack_pointers) == 2376);
  relay_.round.question.fill(detail::Question::none);
  relay_.round.pass = tidewright_pass;
  for (std::size_t lane = 0; lane < batch_size_max; ++lane) {
    relay_.stack_pointers[lane] = new (top_of(*memory_, lane) - lane * stagger_bytes - sizeof(Left))
        Left{.r12 = life, .rbx = argument, .go_on = tidewright_begin_stack};
  }
}

LaneStacks::~LaneStacks() {
  ASAN_UNPOISON_MEMORY_REGION(bottom(), all_bytes);
  if (!threads_stack_) return;
  // The guard jumped out of a round, and over the frames that had begun it.
  declare_stack(*threads_stack_);
  ASAN_UNPOISON_MEMORY_REGION(relay_.stack_pointers[engine], 64 * KiB);
}

void LaneStacks::go_round(std::uint32_t lanes) {
  if (std::exchange(linked_, lanes) != lanes) {
    std::size_t last = engine;
    for (; lanes != 0; lanes &= lanes - 1) last = relay_.next[last] = std::countr_zero(lanes);
    relay_.next[last] = engine;
  }
  threads_stack_ = declare_stack({bottom(), all_bytes});
  tidewright_pass({&relay_.round, engine});
  if (threads_stack_) declare_stack(*std::exchange(threads_stack_, std::nullopt));
}

void LaneStacks::break_off(std::size_t lane) {
  relay_.next[lane] = engine;
  tidewright_pass({&relay_.round, lane});
  std::abort();
}

void LaneStacks::probe() {
  asm volatile("cmpb $0, %c0(%%rsp)" : : "i"(-static_cast<int>(stack_bytes / 2)) : "cc");
}

}  // namespace tidewright::physics
