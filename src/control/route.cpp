#include "control/route.hpp"

#include "membership/groups.hpp"

namespace tidewright::control {

using membership::Standing;

std::array<NodeId, 2> relays_of_group(const membership::View& view, std::size_t group) {
  const membership::Groups groups(view.members.size());
  const auto first = [&](auto&& fits) {
    for (const Standing standing : {Standing::present, Standing::slow}) {
      for (std::size_t rank = 0; rank < groups.size_of(group); ++rank) {
        const NodeId node = groups.node(group, rank);
        if (view.members[node].standing == standing && node != view.coordinator && fits(node)) return node;
      }
    }
    return no_node;
  };
  const NodeId gatherer = first([](NodeId) { return true; });
  const NodeId apart =
      first([&](NodeId node) { return view.members[node].host != view.members[gatherer].host; });
  return {gatherer, apart != no_node ? apart : first([&](NodeId node) { return node != gatherer; })};
}

void Route::set_view(const membership::View& view, NodeId self) {
  NodeId usual = relays_of_group(view, membership::Groups(view.members.size()).group_of(self))[0];
  if (usual == no_node || self == view.coordinator) usual = self;
  if (usual == usual_ && view.coordinator == coordinator_ && view.alive(relay_)) return;
  relay_ = usual_ = usual;
  coordinator_ = view.coordinator;
  failures_ = 0;
}

void Route::fail_over(const membership::View& view, NodeId self, std::mt19937_64& random, Duration now) {
  if (self == view.coordinator) return;
  failed_at_ = now;
  const membership::Groups groups(view.members.size());
  NodeId next = failures_++ == 0 ? relays_of_group(view, groups.group_of(self))[1] : no_node;
  // Going direct always works if anything does, but the coordinator cannot take a crowd.
  if (next == no_node && random() % std::max<std::size_t>(3, groups.nodes() / 16) != 0) {
    const std::size_t group = random() % groups.count();
    next = relays_of_group(view, group)[random() % 2];
    // The view is as old as the silence, so a node that it calls absent may be the only way.
    if (next == no_node) next = groups.node(group, random() % groups.size());
    if (next == view.coordinator) next = self;
  }
  relay_ = next == no_node || next == relay_ ? self : next;
}

void Route::straighten(Duration now) {
  if (now - failed_at_ < 15s) return;
  relay_ = usual_;
  failures_ = 0;
}

}  // namespace tidewright::control
