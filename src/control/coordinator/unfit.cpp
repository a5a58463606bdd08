#include "control/coordinator/unfit.hpp"

#include <fmt/format.h>

namespace tidewright::control {

using membership::Standing;

namespace {

constexpr Duration doubted_for = 2s;

}  // namespace

void Unfit::report(NodeId node, const std::optional<job::Unfitness>& unfitness) {
  const auto before = nodes_.extract(node);
  const bool lacked_wind = before && before.mapped().lacks_wind,
             lacks_wind = unfitness && unfitness->lacks_wind;
  if (unfitness) (nodes_[node] = *unfitness).reason = abridged(unfitness->reason);
  if (lacked_wind == lacks_wind) return;
  same_since_.reset();
  if (lacks_wind) {
    doubted_.insert(node);
    others_have_wind_ = false;
    return;
  }
  doubted_.erase(node);
  for (const auto& [id, other] : nodes_)
    if (other.lacks_wind && !others_have_wind_) doubted_.insert(id);
}

void Unfit::review(bool has_job_advanced, Duration now) {
  others_have_wind_ |= has_job_advanced && doubted_.empty();
  same_since_ = same_since_.value_or(now);
  if (now - *same_since_ >= doubted_for) doubted_.clear();
}

std::string Unfit::reason(const membership::View& view) const {
  for (const auto& [id, unfitness] : nodes_) {
    if (view.alive(id))
      return fmt::format("node {} ({}) cannot step it: {}", id, view.members[id].address, unfitness.reason);
  }
  return "";
}

bool Unfit::is_any(const membership::View& view) const {
  return std::ranges::any_of(
      nodes_, [&](const auto& node) { return view.alive(node.first) && is_left_out(node.first); });
}

Blocker Unfit::blocker(const membership::View& view) const {
  const std::string any = reason(view);
  if (any.empty()) return {};
  bool is_every = true;
  for (NodeId id = 0; id < view.members.size() && is_every; ++id)
    is_every = !view.stays(id) || nodes_.contains(id);
  if (!is_every && others_have_wind_) return {};
  for (const auto& [id, unfitness] : nodes_) {
    if (!view.alive(id) || !unfitness.lacks_wind) continue;
    return {is_every ? Blocker::Kind::job : Blocker::Kind::some_nodes,
            fmt::format("node {} ({}): {}", id, view.members[id].address, unfitness.reason)};
  }
  return is_every ? Blocker{Blocker::Kind::job, any} : Blocker();
}

Census Unfit::apply_to(const Census& census) {
  bool is_any_present = false, is_any_draining = false;
  for (NodeId id = 0; id < census.view.members.size() && !is_any_present; ++id) {
    if (!census.is_in_sector(id)) continue;
    is_any_present = census.view.present(id);
    is_any_draining |= census.view.members[id].service == membership::Service::draining;
  }
  const bool drains_among_slow = !is_any_present && is_any_draining;
  if (!is_any(census.view) && !drains_among_slow) return census;
  // Only the living nodes of the best rank are present.
  const auto rank_of = [&](NodeId id) {
    if (!census.view.stays(id)) return 0;
    if (is_left_out(id)) return nodes_.at(id).is_recent ? 1 : 2;
    return census.view.present(id) ? 4 : 3;
  };
  view_ = census.view;
  facts_ = census.nodes;
  int best = 0;
  for (NodeId id = 0; id < view_.members.size(); ++id)
    if (view_.alive(id) && census.is_in_sector(id)) best = std::max(best, rank_of(id));
  for (NodeId id = 0; id < view_.members.size(); ++id) {
    if (!view_.alive(id)) continue;
    view_.members[id].standing = rank_of(id) == best ? Standing::present : Standing::slow;
    if (!is_left_out(id)) continue;
    facts_[id].cannot_step = true;
    facts_[id].cannot_store |= !nodes_.at(id).can_be_home;  // so that its shards do not wait for this to pass
  }
  return {view_, facts_, census.ring, census.now, census.pace, census.sector};
}

}  // namespace tidewright::control
