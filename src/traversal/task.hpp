// A millisecond or so of work for a stepping thread.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/ids.hpp"

namespace tidewright::traversal {

class Task {
 public:
  // What a task did, from which the simulator reckons its cost.
  struct Effort {
    std::uint64_t steps = 0;
    std::uint64_t particles = 0;
    std::uint64_t visits = 0;
    std::uint64_t field_bytes_generated = 0;
  };

  virtual ~Task() = default;
  // Called once, off the event loop, beside other tasks. It waits for the event loop only for a brick.
  virtual Effort run() = 0;

  JobId job = 0;
  std::chrono::nanoseconds given_at{};  // by its node's watch
  // What its thread spent on it. The one who runs it may set this.
  std::optional<std::chrono::nanoseconds> processor_time;
};

}  // namespace tidewright::traversal
