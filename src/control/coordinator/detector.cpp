#include "control/coordinator/detector.hpp"

#include <algorithm>
#include <utility>

namespace tidewright::control {
namespace {

using membership::Standing;

constexpr std::size_t outliers_min = 8;  // strained nodes that are just slow, and no sign of a crowd
constexpr int slow_lateness_factor = 6;
constexpr Duration stranded_max = 3s;
constexpr Duration slow_hold = 2s, late_lately = 10s;
constexpr std::uint32_t relapses_max = 4;
constexpr Duration usual_round_trip = 25ms;   // through four busy event loops
constexpr Duration lag_within_beats = 500ms;  // the beat grows no further, so the slack must

// The greatest value once an eighth of them, and at least one, are left out.
Duration typical(std::vector<Duration> values) {
  const std::size_t outliers = std::max<std::size_t>(1, values.size() / 8);
  if (values.size() <= outliers) return values.empty() ? Duration{} : values.front();
  const auto nth = values.end() - 1 - static_cast<std::ptrdiff_t>(outliers);
  std::ranges::nth_element(values, nth);
  return *nth;
}

}  // namespace

void Detector::Record::add(Duration now) {
  offences = now - last_at < 1min ? std::min(offences + 1, 5U) : 1;
  last_at = now;
}

void Detector::admit(NodeId node, Standing standing, Duration from) {
  if (node >= nodes_.size()) nodes_.resize(node + 1);
  nodes_[node] = {.standing = standing, .is_held = standing == Standing::slow};
  if (standing != Standing::absent) nodes_[node].heard_at = from;
  if (standing == Standing::slow) nodes_[node].late_since = nodes_[node].late_at = from;
}

void Detector::heard(NodeId id, NodeId relay, Duration round, Lateness lateness, Duration now,
                     const Pace& pace) {
  Node& node = nodes_.at(id);
  if (const NodeId left = std::exchange(node.relay, relay); left != relay && left < nodes_.size()) {
    Node& bypassed = nodes_[left];
    if (!bypassed.bypassed_at && now - bypassed.heard_at > pace.beat()) bypassed.bypassed_at = now;
  }
  node.bypassed_at.reset();
  const auto plausible = [](Duration late) { return std::clamp<Duration>(late, 0s, 1h); };
  node.lateness = {plausible(lateness.usual), plausible(lateness.worst), plausible(lateness.stalled),
                   std::min(plausible(lateness.strain), Strain::most)};
  node.refused.clear();
  node.unreached.clear();
  // A node that speaks but does not hear is no use either.
  node.heard_at = std::min(now, std::max(node.heard_at, std::min(round, now) + pace.silence()));
  if (node.heard_at == now && !node.back_since) node.back_since = now;
}

void Detector::answered(NodeId id, Duration round_trip) {
  std::array<Duration, 2>& last = nodes_.at(id).round_trips;
  last = {last[1], round_trip};
}

void Detector::stranded(NodeId id, bool is_stranded, Duration now) {
  std::optional<Duration>& since = nodes_.at(id).stranded_since;
  since = is_stranded ? std::optional(since.value_or(now)) : std::nullopt;
}

bool Detector::accused(NodeId id, NodeId witness, bool refuses, Duration now) {
  Node& node = nodes_.at(id);
  const bool first = refuses && node.refused.empty();
  node.unreached[witness] = now;
  if (refuses) node.refused[witness] = now;
  return first;
}

Duration Detector::late_for(NodeId id) const {
  const Node& node = nodes_.at(id);
  return node.is_held ? node.late_at - node.late_since : Duration{};
}

Detector::Climate Detector::survey(NodeId self, Duration now, const Pace& pace) {
  std::vector<Duration> usual, worst, stalled, strains, round_trips;
  std::size_t quiet = 0, slow = 0;
  for (const Node& node : nodes_) {
    if (node.standing == Standing::absent) continue;
    strains.push_back(Strain::faded(node.lateness.strain, now - node.heard_at));
    usual.push_back(node.lateness.usual);
    round_trips.push_back(std::ranges::min(node.round_trips));
    worst.push_back(node.lateness.worst);
    stalled.push_back(node.lateness.stalled);
    if (node.is_held) ++slow;
    if (now - node.heard_at > pace.silence() / 2) ++quiet;
  }
  Climate climate{.alive = usual.size(), .slow = slow, .silence = pace.silence(), .usual = typical(stalled)};
  std::ranges::sort(usual);
  if (!usual.empty()) climate.usual = std::max(climate.usual, usual[(usual.size() - 1) / 2]);
  // A round trip passes four event loops, each of which may be that late.
  const Duration lag = std::max(typical(worst), nodes_.at(self).lateness.usual);
  std::ranges::sort(strains);
  // The system wakes idle processes first, so most of a crowd may be punctual while the busy ones starve.
  const std::size_t outliers = std::min(strains.size() / 2, std::max(strains.size() / 16, outliers_min));
  strain_ = climate.strain = strains.empty() ? 0s : strains[strains.size() - 1 - outliers];
  const auto median = round_trips.begin() + std::max<std::ptrdiff_t>(std::ssize(round_trips) - 1, 0) / 2;
  std::ranges::nth_element(round_trips, median);
  // Rarer pulses do nothing for nodes that are late for lack of processors, and hold up their cuts.
  lag_ = round_trips.empty() ? 0s : std::max<Duration>(*median - usual_round_trip - 3 * typical(worst), 0s);
  const Duration late = std::max(6 * std::max(lag, lag_ - lag_within_beats), nodes_.at(self).lateness.strain);
  slack_ = std::max(std::min(late, slack_max), strain_);
  climate.witnessed_silence = std::max<Duration>(800ms, pace.detour() + pace.beat());
  // When many fall quiet at once, overload is likelier than death.
  if (quiet >= 3 && quiet * 4 > climate.alive)
    climate.witnessed_silence = climate.silence = 2 * climate.silence + 4 * strain_;
  return climate;
}

const char* Detector::reason_for_absence(NodeId id, NodeId self, const Climate& climate, Duration now) const {
  const Node& node = nodes_[id];
  // One witness may only be behind a cut link. So may two, unless one is on the way of the node's reports.
  const auto enough = [&](const auto& witnesses) {
    return std::ranges::count_if(witnesses, [&](auto& witness) { return now - witness.second < 2s; }) >=
           (climate.alive > 2 ? 2 : 1);
  };
  if (enough(node.refused) && (node.refused.contains(self) || node.refused.contains(node.relay)))
    return "it refuses connections";

  // A node that is merely late answers those who work with it, so their word makes the allowances needless.
  const bool is_witnessed = enough(node.unreached);
  Duration limit = is_witnessed ? climate.witnessed_silence
                                : climate.silence + std::min<Duration>(4 * node.lateness.usual, 1s);
  // But one that has lately been kept from its processors may answer nobody for a while, and is seldom lost.
  if (node.late_at > 0s && node.heard_at - node.late_at < late_lately) limit += climate.silence * 2;
  if (node.relay != id && node.relay < nodes_.size()) {
    const Node& relay = nodes_[node.relay];
    const bool relay_failed =
        relay.standing == Standing::absent || now - relay.heard_at > climate.silence / 2;
    // It needs time to find another route, but not much more than the others needed.
    const bool had_time = relay.bypassed_at && now - *relay.bypassed_at > climate.silence / 2;
    // One that answers nobody either has gone with its relay, as a rack does.
    const bool went_with_it = is_witnessed && relay.standing == Standing::absent;
    if (relay_failed && !had_time && !went_with_it) limit += climate.silence;
  }
  return now - node.heard_at > limit ? "it is silent" : nullptr;
}

bool Detector::may_return(Node& node, const Climate& climate, Duration now, const Pace& pace) const {
  if (now - node.heard_at > pace.silence() || node.refused.size() >= 2) node.back_since.reset();
  if (!node.back_since) return false;
  const bool needed = climate.alive < 2 || climate.alive * 2 <= nodes_.size();
  const Duration probation =
      needed || node.absences.offences < 2 ? 0s : 1s * (1 << (node.absences.offences - 2));
  return node.heard_at - *node.back_since >= probation;
}

bool Detector::is_late(const Node& node, const Climate& climate) {
  // Among many nodes some always stall a little, and letters wait about as long anyway.
  const Duration unfelt =
      std::clamp<Duration>(3ms * (static_cast<int>(climate.alive) - 32), stalled_max, 200ms);
  return node.lateness.stalled > std::max({unfelt, slow_lateness_factor * climate.usual, climate.strain / 2});
}

void Detector::note_lateness(Node& node, bool stranded, Duration now, const Pace& pace) {
  if (node.standing == Standing::present) {
    const Duration soon = stranded ? 1min : pace.silence() * 3 / 2;
    node.relapses = now - node.slow_at < soon ? std::min(node.relapses + 1, relapses_max) : 0;
  }
  if (!node.is_held) node.late_since = now;
  node.late_at = now;
  node.was_stranded = stranded;
}

// How long a node stays slow after it was last late. It may be late only while it has work. Its punctuality
// then proves nothing, so it is kept out for longer each time that it relapses at once. While many are slow
// the wait is short, or slowness that wanders would soon keep most nodes out.
Duration Detector::hold(const Node& node, const Climate& climate) {
  const Duration full = slow_hold * (1 << node.relapses);
  return climate.slow > std::max<std::size_t>(1, climate.alive / 8) && !node.was_stranded ? full / 4 : full;
}

std::vector<Detector::Verdict> Detector::judge(NodeId self, Duration now, const Pace& pace) {
  const Climate climate = survey(self, now, pace);
  std::vector<Verdict> verdicts;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    Node& node = nodes_[id];
    const bool was_absent = node.standing == Standing::absent;
    if (was_absent && !may_return(node, climate, now, pace)) continue;
    if (const char* reason =
            was_absent || id == self ? nullptr : reason_for_absence(id, self, climate, now)) {
      verdicts.push_back({id, Standing::absent, reason});
      continue;
    }
    const bool stranded = node.stranded_since && now - *node.stranded_since > stranded_max + pace.slack;
    const bool late = climate.alive >= 3 && (is_late(node, climate) || stranded);
    if (late) note_lateness(node, stranded, now, pace);
    const bool slow =
        late || (node.standing != Standing::present && now - node.late_at < hold(node, climate));
    if (slow) node.slow_at = now;
    node.is_held = slow;
    const Standing standing = slow || node.is_starved ? Standing::slow : Standing::present;
    if (standing == node.standing) continue;
    const char* reason = was_absent ? "it has been heard again" : "it is punctual again";
    if (node.is_starved) reason = "it gets far less of its processors than the others";
    if (slow) reason = stranded ? "it cannot store its chunks" : "it is kept from its processors";
    verdicts.push_back({id, standing, reason});
  }

  for (const Verdict& verdict : verdicts) {
    Node& node = nodes_[verdict.node];
    node.standing = verdict.standing;
    if (verdict.standing != Standing::absent) continue;
    node.is_held = false;
    node.absences.add(now);
    node.back_since.reset();
  }
  return verdicts;
}

}  // namespace tidewright::control
