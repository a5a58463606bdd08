// True time, and everything that is due to happen. Events at one instant keep the order asked.
#pragma once

#include <queue>

#include "sim/world/dice.hpp"

namespace tidewright::sim {

class Scheduler {
 public:
  using Action = std::function<void()>;

  Duration now() const { return now_; }  // since the world began
  void after(Duration delay, Action action, const void* owner = nullptr);
  void cancel_all_of(const void* owner);

  // Runs the next event, if one is due by `limit`. If not, moves the time to `limit`.
  bool step(Duration limit);

  // The trace hash covers the time of every event, and whatever else is noted.
  void note(std::uint64_t fact) { trace_ = mix(trace_ + fact); }
  std::uint64_t trace() const { return trace_; }
  std::uint64_t events_run() const { return events_run_; }

 private:
  struct Due {
    Duration time;
    std::uint64_t order;
    std::uint32_t slot;

    bool operator>(const Due& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };
  struct Slot {
    Action action;
    const void* owner = nullptr;
  };

  Duration now_{};
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::uint64_t events_asked_ = 0, events_run_ = 0;
  std::uint64_t trace_ = 0;
};

}  // namespace tidewright::sim
