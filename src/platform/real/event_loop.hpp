// The loop on which the real clock, network, disk and registry call back. Any thread may run it,
// but never two at once, nor from inside a callback; a thread that calls those services must hold
// the same right. It must outlive everything that was made from it.
#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>

namespace tidewright::platform {

class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // One turn: runs what is ready, for about a millisecond at most, and then writes the frames that
  // have been sent. Returns the number of events. With none it costs one short system call.
  std::size_t poll();
  // Writes the frames that have been sent, sleeps until there is an event, and takes one turn.
  void run_one();
  void flush();  // only writes the frames
  // Runs until `done`, which is asked after each turn, or for `limit` at most. Returns done().
  bool run_until(const std::function<bool()>& done, std::chrono::nanoseconds limit);

  // From now on SIGTERM and SIGINT call stop(), and do not end the process.
  void stop_on_signals();

  // These four may be called by any thread at any time.
  void post(std::function<void()> callback);
  void wake();  // makes the current run_one() return, or else the next turn count an event
  void stop();  // sets stopped() and wakes; the loop can still be run
  bool stopped() const;

  struct Core;  // in loop_core.hpp, so that Asio stays out of this header
  Core& core() { return *core_; }

 private:
  std::unique_ptr<Core> core_;
};

}  // namespace tidewright::platform
