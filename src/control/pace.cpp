#include "control/pace.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "membership/groups.hpp"

namespace tidewright::control {

namespace {

constexpr int lags_between_pulses = 3;

Duration third_worst(std::array<Duration, 8> rings) {
  std::ranges::sort(rings);
  return rings[rings.size() - 3];
}

}  // namespace

Duration Pace::usual_beat() const {
  const Duration scaled = 16ms * static_cast<int>(membership::Groups(nodes).size());
  return std::clamp<Duration>(scaled, busy ? 100ms : 200ms, 1s);
}

Duration Pace::beat() const {
  return std::max(usual_beat(), std::min<Duration>(std::max(strain / 16, lags_between_pulses * lag), 2s));
}

Duration Pace::gap() const {
  return std::max({std::clamp<Duration>(250us * nodes, 5ms, 500ms), std::min<Duration>(strain / 32, 1s),
                   std::min<Duration>(lags_between_pulses * lag, 2s)});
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
  const auto stall = [this](std::size_t ago) { return stalls_[(next_ - ago) % stalls_.size()]; };
  return {(sum - std::ranges::max(beyond_naps_)) / static_cast<int>(rings_.size() - 1),
          std::ranges::max(rings_), std::min({stall(1), stall(2), stall(3)})};
}

Duration LatenessMeter::recurring() const { return third_worst(beyond_naps_); }

Duration LatenessMeter::recurring_stall() const { return std::min<Duration>(third_worst(stalls_), 2s); }

Duration Strain::faded(Duration strain, Duration after) {
  constexpr Duration half_life = 20s, least = 1s;
  const double halvings = std::max(platform::seconds(after) / platform::seconds(half_life), 0.0);
  strain = std::chrono::duration_cast<Duration>(strain * std::exp2(-halvings));
  return strain < least ? 0s : strain;
}

// The fair share of a crowded processor is the same for the busiest process as for any other. So the
// coordinator and etcd may be dozens of times later than a node that has little to do. In a small cluster
// they have no more to do than the rest, and the slack is enough.
void Strain::note_lateness(Duration recurring, platform::Instant now, std::size_t nodes) {
  constexpr Duration felt_from = 120ms;  // a cgroup stops a process for a tenth of a second at most
  constexpr int factor = 60, few_nodes = 16;
  limit_ = std::clamp<Duration>(2s * (static_cast<int>(nodes) - few_nodes), 0s, most);
  value_ = faded(value_, now - std::exchange(noted_at_, now));
  if (recurring > felt_from) value_ = std::max(value_, factor * recurring);
  value_ = std::min(value_, limit_);
}

// A report and its answer may each pass two links, and wait there behind a frame and a full socket.
void Strain::note_frame(Duration took, platform::Instant now) {
  constexpr Duration felt_from = 1s;
  constexpr int factor = 8;
  of_links_ = faded(of_links_, now - std::exchange(frame_noted_at_, now));
  if (took > felt_from) of_links_ = std::clamp<Duration>(factor * took, of_links_, most);
}

}  // namespace tidewright::control
