// The part of the supervisor that tells whether a job moves, and why not.
#include <fmt/format.h>

#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {
namespace {

constexpr Duration standstill_told_after = 30s;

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

bool Supervisor::have_all_started(const membership::View& view) const {
  for (NodeId id = 0; id < view.members.size(); ++id)
    if (view.alive(id) && !has_started(id)) return false;
  return true;
}

std::string Supervisor::hindrance(const Census& census) const {
  if (!loss_.empty()) return loss_;
  for (const auto& [id, node] : nodes_) {
    if (!node.trouble || !census.view.alive(id)) continue;
    return fmt::format("node {} ({}): {}", id, census.view.members[id].address, node.trouble->message);
  }
  return unfit_.is_every(census.view) ? unfit_.reason(census.view) : "";
}

bool Supervisor::was_given_up(const Census& census) const {
  return std::ranges::any_of(
      nodes_, [&](const auto& node) { return node.second.has_given_up && census.view.alive(node.first); });
}

void Supervisor::set_aside(const Census& census) {
  set_aside_at_ = census.now;
  set_aside_for_ = hindrance(census);
}

void Supervisor::note_headway(const Census& census, const Leave& leave) {
  Headway::Signs signs{.counts = retired_, .legs_stored = catalog_.totals().legs_traced};
  for (const auto& [id, node] : nodes_) {
    signs.counts += node.counts;
    signs.is_stepping |= node.is_stepping && census.view.alive(id);
  }
  const bool is_running = traced_ && reason_to_pause(census, leave).empty();
  headway_.note(signs, is_running, census.now);
  if (is_open() && leave.informed)
    forecast_.note({signs.counts.steps, catalog_.totals().steps, steps_left_at_most(),
                    share_reached(outline_, catalog_, occupancy(census.view).foremost())},
                   is_running, census.now);
}

// A net under all the particular reasons. It names what the job seems to be waiting for.
std::string Supervisor::reason_for_standstill(const Census& census) const {
  if (headway_.unchanged_for() < standstill_told_after) return "";
  const auto blame = [&](NodeId id, std::string_view what) {
    return fmt::format("nothing has been stepped or stored for over {} s: node {} ({}) {}",
                       standstill_told_after / 1s, id, census.view.members[id].address, what);
  };
  std::optional<std::pair<Step, NodeId>> oldest;
  for (NodeId id = 0; id < census.view.members.size(); ++id) {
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
