// What a trial has found: the first promise broken, and how often each notable thing happened.
#pragma once

#include <map>
#include <string>

namespace tidewright::sim {

enum class Promise {
  none,
  exact_trajectories,  // each particle has one, whole, with the single-machine run's bits
  true_prefixes,
  durable_when_done,
  never_forgotten,
  no_failure_from_faults,
  honest_status,
  safe_when_healthy,
  ends_once_healed,
  copies_made_again,
  storage_freed,
  calm_afterwards,
  repeatable,  // the same seed gives the same trace
};

struct Findings {
  Promise broken = Promise::none;
  std::string how;
  std::map<std::string, std::uint64_t> marks;
  std::uint64_t trace = 0;

  bool sound() const { return broken == Promise::none; }
  void breach(Promise promise, std::string text) {
    if (!sound()) return;
    broken = promise;
    how = std::move(text);
  }
  void mark(const std::string& what) { ++marks[what]; }
};

}  // namespace tidewright::sim
