#include "control/pace.hpp"

#include <algorithm>
#include <numeric>

#include "membership/groups.hpp"

namespace tidewright::control {

Duration Pace::beat() const {
  const Duration scaled = 16ms * static_cast<int>(membership::Groups(nodes).size());
  return std::clamp<Duration>(scaled, busy ? 100ms : 200ms, 1s);
}

Duration Pace::gap() const { return std::clamp<Duration>(250us * nodes, 5ms, 500ms); }

Duration Pace::detour() const { return std::max<Duration>(400ms, beat() * 5 / 2) + slack / 2; }

Duration Pace::silence() const { return std::max<Duration>(1s, 5 * beat()) + slack; }

Duration Watch::now() {
  const platform::Instant real = clock_.now();
  seen_ += std::clamp<Duration>(real - last_, 1ns, stride_);
  last_ = real;
  return seen_;
}

bool LatenessMeter::add(Duration late, Duration nap, Duration worked) {
  const Duration stall = stalls_[next_ % stalls_.size()] = std::max<Duration>(late - nap - worked, 0s);
  const std::size_t ring = next_++ % rings_.size();
  rings_[ring] = std::clamp<Duration>(late, 0s, 2s);
  beyond_naps_[ring] = std::clamp<Duration>(late - nap, 0s, 2s);
  return stall > stalled_max;
}

Lateness LatenessMeter::read() const {
  const Duration sum = std::accumulate(beyond_naps_.begin(), beyond_naps_.end(), Duration{});
  return {(sum - std::ranges::max(beyond_naps_)) / static_cast<int>(rings_.size() - 1),
          std::ranges::max(rings_), std::ranges::min(stalls_)};
}

}  // namespace tidewright::control
