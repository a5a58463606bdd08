#include "base/at_work.hpp"

#include <csignal>
#include <utility>

#include "base/bytes.hpp"

namespace tidewright {
namespace {

constexpr std::size_t signal_stack_bytes = 64 * KiB;

thread_local std::optional<JobId> current;

// Lets a signal's handler run even when the thread's own stack has overflowed.
struct SignalStack {
  SignalStack() {
    const stack_t stack{.ss_sp = bytes.get(), .ss_size = signal_stack_bytes};
    ::sigaltstack(&stack, &before);
  }
  SignalStack(const SignalStack&) = delete;
  ~SignalStack() { ::sigaltstack(&before, nullptr); }

  std::unique_ptr<std::byte[]> bytes = std::make_unique_for_overwrite<std::byte[]>(signal_stack_bytes);
  stack_t before{};
};

}  // namespace

AtWork::AtWork(JobId job) : before_(std::exchange(current, job)) { thread_local const SignalStack stack; }

AtWork::~AtWork() { current = before_; }

std::optional<JobId> AtWork::job() { return current; }

}  // namespace tidewright
