// Lets whoever waits for a store tell a slow read from one that hangs.
#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

namespace tidewright::platform {

// While this lives, the count grows whenever a store gets some bytes for this thread.
class Pulse {
 public:
  using Count = std::atomic<std::uint64_t>;

  explicit Pulse(Count& count) : before_(std::exchange(current(), &count)) {}
  Pulse(const Pulse&) = delete;
  ~Pulse() { current() = before_; }

  static void beat() {
    if (current() != nullptr) ++*current();
  }

 private:
  static Count*& current() {
    thread_local Count* count = nullptr;
    return count;
  }

  Count* before_;
};

}  // namespace tidewright::platform
