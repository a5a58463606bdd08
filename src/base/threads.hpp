// A process may be allowed only so many threads: by `ulimit -u`, a container, or systemd.
#pragma once

#include <future>
#include <system_error>
#include <thread>

namespace tidewright {

// From now on, a signal's handler can tell of an overflow of this thread's stack.
void keep_signal_stack();

// If there is none to be had just now, it is not joinable, and `work` is not called.
template <class Work>
std::jthread try_thread(Work work) {
  try {
    return std::jthread([work = std::move(work)](const std::stop_token& stop) mutable {
      keep_signal_stack();
      if constexpr (std::invocable<Work, std::stop_token>)
        work(stop);
      else
        work();
    });
  } catch (const std::system_error&) {
    return {};
  }
}

// On a thread of its own, or failing that, on the one that waits for it.
auto try_async(const auto& work) {
  try {
    return std::async(std::launch::async, work);
  } catch (const std::system_error&) {
    return std::async(std::launch::deferred, work);
  }
}

}  // namespace tidewright
