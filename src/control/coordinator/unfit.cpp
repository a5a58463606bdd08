#include "control/coordinator/unfit.hpp"

#include <fmt/format.h>

namespace tidewright::control {

using membership::Standing;

void Unfit::report(NodeId node, const std::optional<job::Unfitness>& unfitness) {
  nodes_.erase(node);
  if (unfitness) nodes_[node] = *unfitness;
}

std::string Unfit::reason(const membership::View& view) const {
  for (const auto& [id, unfitness] : nodes_) {
    if (view.alive(id))
      return fmt::format("node {} ({}) cannot step it: {}", id, view.members[id].address, unfitness.reason);
  }
  return "";
}

bool Unfit::is_every(const membership::View& view) const {
  for (NodeId id = 0; id < view.members.size(); ++id)
    if (view.alive(id) && !nodes_.contains(id)) return false;
  return true;
}

Census Unfit::apply_to(const Census& census) {
  if (!is_any(census.view)) return census;
  // Only the living nodes of the best rank are present.
  const auto rank_of = [&](NodeId id) {
    const auto unfit = nodes_.find(id);
    if (unfit != nodes_.end()) return unfit->second.is_recent ? 0 : 1;
    return census.view.present(id) ? 3 : 2;
  };
  view_ = census.view;
  facts_ = census.nodes;
  int best = 0;
  for (NodeId id = 0; id < view_.members.size(); ++id)
    if (view_.alive(id)) best = std::max(best, rank_of(id));
  for (NodeId id = 0; id < view_.members.size(); ++id) {
    if (!view_.alive(id)) continue;
    view_.members[id].standing = rank_of(id) == best ? Standing::present : Standing::slow;
    facts_[id].cannot_store |= nodes_.contains(id);  // so that its shards do not wait for this to pass
  }
  return {view_, facts_, census.ring, census.now, census.pace};
}

}  // namespace tidewright::control
