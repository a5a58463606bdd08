// The part of the supervisor that tells whether a job moves, and why not.
#include <fmt/format.h>

#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {
namespace {

constexpr Duration standstill_told_after = 30s;
constexpr Duration ending_awaited_for = 3s;     // of a job whose legs all have two copies
constexpr Duration trouble_shows_within = 15s;  // of a job's start, even if a filesystem hangs

// A member with no particles has got as far as it is stored.
double share_reached(const job::Job& job, const Catalog& catalog, const job::Frontier& foremost) {
  double steps = 0;
  for (std::uint32_t member = 0; member < job.field.members; ++member) {
    const std::uint32_t legs = catalog.cover(member * job.shards_per_member()).reached;
    steps += std::max(legs == 0 ? 0 : job.leg_end(legs - 1),
                      foremost.contains(member) ? foremost.at(member) + 1 : 0);
  }
  return std::min(steps / job.field.members / std::max<Step>(job.timeline.steps, 1), 1.0);
}

}  // namespace

bool Supervisor::can_be_traced() const {
  return wants_tracing() && outline_.engine == TIDEWRIGHT_VERSION && !crashes_.verdict();
}

bool Supervisor::needs_nodes(const Census& census) const {
  return catalog_.shortfall()[1] > 0 ||
         (traced_ && census.now - unstored_at_ < ending_awaited_for + census.pace.patience());
}

Blocker Supervisor::blocker(const Census& census, const std::string& cluster_trouble) const {
  using Kind = Blocker::Kind;
  if (!cluster_trouble.empty()) return {Kind::cluster, cluster_trouble};
  if (is_open() && census.ring.size() < catalog_.wanted() && catalog_.shortfall()[1] == 0)
    return {Kind::copies, too_few_nodes_for(catalog_.wanted(), census.ring.size())};
  if (is_open() && backed_up_)
    return {Kind::engine, "it is being restored from a back-up: if `restore` has stopped, run it again"};
  if (wants_tracing() && crashes_.verdict()) return {Kind::engine, *crashes_.verdict()};
  if (wants_tracing() && outline_.engine != TIDEWRIGHT_VERSION) {
    return {Kind::engine, fmt::format("it was begun by Tidewright {}, and this is {}: submit it again",
                                      outline_.engine, TIDEWRIGHT_VERSION)};
  }
  if (!loss_.empty()) return {Kind::job, loss_};
  for (const NodeId id : troubled_) {
    const std::optional<Error>& trouble = nodes_.at(id).trouble;
    if (!trouble || !census.view.alive(id)) continue;
    return {Kind::job,
            fmt::format("node {} ({}): {}", id, census.view.members[id].address, trouble->message)};
  }
  return unfit_.blocker(census.view);
}

bool Supervisor::was_given_up(const Census& census) const {
  return std::ranges::any_of(
      nodes_, [&](const auto& node) { return node.second.has_given_up && census.view.alive(node.first); });
}

void Supervisor::set_aside(const Census& census, std::string reason) {
  set_aside_at_ = census.now;
  set_aside_for_ = std::move(reason);
}

// Each trial may step as far as the file that is missing, so steps alone do not earn a place. Nor do they
// show that other nodes have the wind, since a shard that has moved takes its earlier steps again.
void Supervisor::note_trial(const Census& census, double share_reached, bool has_moved) {
  if (!traced_) untraced_at_ = census.now;
  if (!traced_ || has_moved) advanced_at_ = census.now;
  const std::uint64_t legs = catalog_.totals().legs_traced;
  const bool is_further = traced_ && (legs > legs_traced_max_ || share_reached > share_reached_max_);
  unfit_.review(is_further, census.now);
  legs_traced_max_ = traced_ ? std::max(legs, legs_traced_max_) : legs;
  share_reached_max_ = wants_tracing() ? std::max(share_reached, share_reached_max_) : 0;
  const bool is_over = !wants_tracing() || !needs_nodes(census);
  if (is_over || (traced_ && has_moved) || census.now - untraced_at_ > trouble_shows_within)
    set_aside_for_.clear();
  if (is_over || (is_further && set_aside_for_.empty())) set_aside_at_.reset();
}

void Supervisor::note_headway(const Census& census, const Leave& leave) {
  Headway::Signs signs{.counts = retired_, .legs_stored = catalog_.totals().legs_traced};
  for (const auto& [id, node] : nodes_) {
    signs.counts += node.counts;
    signs.is_stepping |= node.is_stepping && census.view.alive(id);
  }
  const bool is_running = traced_ && reason_to_pause(census, leave).empty();
  const bool is_tried_elsewhere = traced_ && blocker(census, leave.trouble).kind == Blocker::Kind::some_nodes;
  headway_.note(signs, is_running || is_tried_elsewhere, census.now);
  const double reached =
      wants_tracing() ? share_reached(outline_, catalog_, occupancy(census.view).foremost()) : 0;
  note_trial(census, reached, headway_.has_advanced());
  if (is_open() && leave.informed)
    forecast_.note({signs.counts.steps, catalog_.totals().steps, steps_left_at_most(), reached}, is_running,
                   census.now);
}

// A net under all the particular reasons. It names what the job seems to be waiting for.
std::string Supervisor::reason_for_standstill(const Census& census) {
  if (headway_.unchanged_for() < standstill_told_after) return "";
  const auto blame = [&](NodeId id, std::string_view what) {
    return fmt::format("nothing has been stepped or stored for over {} s: node {} ({}) {}",
                       standstill_told_after / 1s, id, census.view.members[id].address, what);
  };
  std::optional<std::pair<Step, NodeId>> oldest;
  for (const NodeId id : division_.pools(census.view).all().nodes) {
    if (!census.view.alive(id)) continue;
    if (!has_started(id)) return blame(id, "has not begun the job");
    if (nodes_.at(id).is_stepping) return blame(id, "is in the middle of slow steps");
    for (const auto& [member, step] : nodes_.at(id).occupancy.frontier())
      oldest = std::min(std::pair(step, id), oldest.value_or(std::pair(step, id)));
  }
  if (oldest)
    return blame(oldest->second, "has the oldest particles: look at its log, its wind and its links");
  return blame(census.view.coordinator,
               "coordinates, and no node has particles: look at its log, and at etcd");
}

}  // namespace tidewright::control
