#include "physics/lane_stacks.hpp"

#include <sanitizer/asan_interface.h>

#include <bit>
#include <cstddef>
#include <utility>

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
// By a page and some lines, or the stacks' tops would share one set of the TLB and a few of the cache.
constexpr std::size_t stagger_bytes = 4 * KiB + std::size_t{9} * 64;

}  // namespace

LaneStacks::LaneStacks(Life life, void* argument) {
  static_assert(offsetof(Relay, next) == 2112 && offsetof(Relay, stack_pointers) == 2376);
  relay_.round.question.fill(detail::Question::none);
  relay_.round.pass = tidewright_pass;
  for (std::size_t lane = 0; lane < batch_size_max; ++lane) {
    std::byte* top = stacks_.emplace_back(std::make_unique<FencedMemory>(stack_bytes))->data() + stack_bytes;
    relay_.stack_pointers[lane] = new (top - lane * stagger_bytes - sizeof(Left))
        Left{.r12 = life, .rbx = argument, .go_on = tidewright_begin_stack};
  }
}

LaneStacks::~LaneStacks() {
  for (const auto& stack : stacks_) ASAN_UNPOISON_MEMORY_REGION(stack->data(), stack_bytes);
}

void LaneStacks::go_round(std::uint32_t lanes) {
  if (std::exchange(linked_, lanes) != lanes) {
    std::size_t last = engine;
    for (; lanes != 0; lanes &= lanes - 1) last = relay_.next[last] = std::countr_zero(lanes);
    relay_.next[last] = engine;
  }
  tidewright_pass({&relay_.round, engine});
}

void LaneStacks::break_off(std::size_t lane) {
  relay_.next[lane] = engine;
  tidewright_pass({&relay_.round, lane});
  std::abort();
}

// AddressSanitizer does that itself only for a thread's own stack.
void LaneStacks::note_unwinding(std::size_t lane) {
  ASAN_UNPOISON_MEMORY_REGION(stacks_[lane]->data(), stack_bytes);
}

void LaneStacks::probe() {
  asm volatile("cmpb $0, %c0(%%rsp)" : : "i"(-static_cast<int>(stack_bytes / 2)) : "cc");
}

}  // namespace tidewright::physics
