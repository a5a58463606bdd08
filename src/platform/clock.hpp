// Time, as the protocols see it. Like everything in platform/, a Clock is called, and calls back,
// on the node's event loop only: one thread at a time, and never from inside the call that asked.
#pragma once

#include <chrono>
#include <functional>
#include <memory>

namespace tidewright::platform {

using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Rings once for each `set`. Destroying it cancels it, and may be done from its own callback.
class Alarm {
 public:
  virtual ~Alarm() = default;
  virtual void set(Duration from_now) = 0;  // replaces any earlier setting
  virtual void cancel() = 0;
  virtual bool is_set() const = 0;
};

class Clock {
 public:
  virtual ~Clock() = default;
  // Never goes back. It may leap forward, and means nothing on another node. Safe on any thread.
  virtual Instant now() const = 0;
  // Seconds since 1970. It may jump either way, so it is shown to people and decides nothing.
  virtual double calendar_seconds() const = 0;
  virtual std::unique_ptr<Alarm> alarm(std::function<void()> ring) = 0;
};

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace tidewright::platform
