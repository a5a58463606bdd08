// A stack for each lane, so that a step can wait in the middle while the others catch up.
#pragma once

#include <array>
#include <cstddef>
#include <tidewright/physics.hpp>

namespace tidewright::physics {

// Where a strand stopped. A strand that is never continued runs no destructor.
struct Strand {
  void *stack, *frame, *next;
};

// Every register is given up, so the compiler saves just those that are in use.
[[gnu::always_inline]] inline void switch_strands(Strand* from, const Strand* to) {
  asm volatile(
      "lea 1f(%%rip), %%rax\n"
      "mov %%rsp, (%0)\n"
      "mov %%rbp, 8(%0)\n"
      "mov %%rax, 16(%0)\n"
      "mov (%1), %%rsp\n"
      "mov 8(%1), %%rbp\n"
      "jmp *16(%1)\n"
      "1:"
      : "+D"(from), "+S"(to)
      :
      : "rax", "rbx", "rcx", "rdx", "r8", "r9", "r10", "r11", "r12", "r13", "r14", "r15", "xmm0", "xmm1",
        "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", "xmm10", "xmm11", "xmm12", "xmm13",
        "xmm14", "xmm15", "memory", "cc");
}

class Stacks {
 public:
  static constexpr int count = batch_size_max;

  Stacks();
  ~Stacks();
  Stacks(const Stacks&) = delete;

  explicit operator bool() const { return mapping_ != nullptr; }
  // `begin` must never return. Its second argument is the address of the Strand that is switched to.
  Strand fresh(int stack, void (*begin)(Strand*, Strand*)) const {
    // Staggered, or the tops would all share a few sets of the cache.
    std::byte* top = mapping_ + (stack + 1) * bytes - stack * 704;
    return {top - sizeof(void*), nullptr, reinterpret_cast<void*>(begin)};
  }

 private:
  static constexpr std::size_t bytes = 8 << 20;  // as a thread has; only what is touched takes memory
  std::byte* mapping_ = nullptr;
};

}  // namespace tidewright::physics
