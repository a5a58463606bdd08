#include "sim/cluster/fiber.hpp"

#include "base/bytes.hpp"

namespace tidewright::sim {
namespace {

constexpr std::size_t stack_bytes = 512 * KiB;

// makecontext cannot pass a pointer.
thread_local Fiber* entering = nullptr;

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)), stack_(std::make_unique_for_overwrite<std::byte[]>(stack_bytes)) {
  getcontext(&inside_);
  inside_.uc_stack = {.ss_sp = stack_.get(), .ss_size = stack_bytes};
  inside_.uc_link = &outside_;
  makecontext(&inside_, enter, 0);
}

Fiber::~Fiber() {
  unwinding_ = true;
  if (suspended_) resume();
}

void Fiber::enter() {
  try {
    entering->body_();
  } catch (const Unwind&) {
  }
}

void Fiber::resume() {
  entering = this;
  suspended_ = false;
  swapcontext(&outside_, &inside_);
}

void Fiber::suspend() {
  suspended_ = true;
  swapcontext(&inside_, &outside_);
  if (unwinding_) throw Unwind{};
}

}  // namespace tidewright::sim
