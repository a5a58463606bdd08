#include "base/at_work.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <utility>

#include "base/bytes.hpp"
#include "base/threads.hpp"

namespace tidewright {
namespace {

constexpr std::size_t signal_stack_bytes = 64 * KiB;

thread_local std::optional<JobId> current;
std::array<std::atomic<JobId>, 32> repairs;  // more than are traced at once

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

void keep_signal_stack() { thread_local const SignalStack stack; }

AtWork::AtWork(JobId job) : before_(std::exchange(current, job)) { keep_signal_stack(); }

AtWork::~AtWork() { current = before_; }

std::optional<JobId> AtWork::job() { return current; }

void AtWork::set_repairs(std::span<const JobId> jobs) {
  for (std::size_t i = 0; i < repairs.size(); ++i)
    repairs[i].store(i < jobs.size() ? jobs[i] : 0, std::memory_order_relaxed);
}

bool AtWork::is_repair(JobId job) {
  return std::ranges::any_of(repairs, [&](const std::atomic<JobId>& each) { return each == job; });
}

}  // namespace tidewright
