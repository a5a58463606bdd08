#include "control/pace.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "membership/groups.hpp"

namespace tidewright::control {

Duration Pace::beat() const {
  const Duration scaled = 16ms * static_cast<int>(membership::Groups(nodes).size());
  return std::max(std::clamp<Duration>(scaled, busy ? 100ms : 200ms, 1s),
                  std::min<Duration>(strain / 16, 2s));
}

Duration Pace::gap() const {
  return std::max(std::clamp<Duration>(250us * nodes, 5ms, 500ms), std::min<Duration>(strain / 32, 1s));
}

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

Duration LatenessMeter::recurring() const {
  auto sorted = beyond_naps_;
  std::ranges::sort(sorted);
  return sorted[sorted.size() - 3];
}

// The fair share of a crowded processor is the same for the busiest process as for any other. So the
// coordinator and etcd may be dozens of times later than a node that has little to do.
void Strain::note_lateness(Duration recurring, platform::Instant now) {
  constexpr Duration felt_from = 120ms;  // a cgroup stops a process for a tenth of a second at most
  constexpr Duration half_life = 20s, least = 1s;
  constexpr int factor = 60;
  const double halvings =
      platform::seconds(now - std::exchange(noted_at_, now)) / platform::seconds(half_life);
  value_ = std::chrono::duration_cast<Duration>(value_ * std::exp2(-std::max(halvings, 0.0)));
  if (value_ < least) value_ = 0s;
  if (recurring > felt_from) value_ = std::max(value_, std::min(factor * recurring, most));
}

}  // namespace tidewright::control
