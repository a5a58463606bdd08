#include "store/holders.hpp"

#include <algorithm>

namespace tidewright::store {
namespace {

using membership::Member;
using membership::Standing;
using membership::View;

// The anchor, its three partners, and then everyone, starting opposite the anchor.
NodeId first_in_order(std::size_t nodes, NodeId anchor, std::uint32_t turn, const auto& fits) {
  std::size_t near[] = {0, nodes / 2, nodes / 4, nodes / 2 + nodes / 4};
  std::rotate(near + 1, near + 1 + turn % 3, std::end(near));
  for (std::size_t i = 0; i < std::size(near) + nodes; ++i) {
    const std::size_t distance = i < std::size(near) ? near[i] : nodes / 2 + i - std::size(near);
    const auto node = static_cast<NodeId>((anchor + distance) % nodes);
    if (fits(node)) return node;
  }
  return no_node;
}

}  // namespace

bool several_hosts_alive(const View& view) {
  const Member* first = nullptr;
  for (const Member& member : view.members) {
    if (member.standing == Standing::absent) continue;
    if (first == nullptr) first = &member;
    if (member.host != first->host) return true;
  }
  return false;
}

bool stored_twice(const View& view, std::span<const NodeId> holders) {
  return stored_twice(view, holders, several_hosts_alive(view));
}

bool stored_twice(const View& view, std::span<const NodeId> holders, bool several_hosts) {
  bool two_disks = false;
  for (const NodeId one : holders) {
    for (const NodeId other : holders) {
      if (std::max(one, other) >= view.members.size()) continue;
      if (view.members[one].disk == view.members[other].disk) continue;
      if (view.members[one].host != view.members[other].host) return true;
      two_disks = true;
    }
  }
  return two_disks && !several_hosts;
}

NodeId next_holder(const View& view, NodeId anchor, std::span<const NodeId> holders,
                   const std::function<bool(NodeId)>& usable) {
  return next_holder(view, anchor, holders, usable, several_hosts_alive(view));
}

NodeId next_holder(const View& view, NodeId anchor, std::span<const NodeId> holders,
                   const std::function<bool(NodeId)>& usable, bool several_hosts, std::uint32_t turn) {
  if (view.members.empty()) return no_node;
  const auto shares = [&](NodeId node, auto part) {
    return std::ranges::any_of(holders, [&](NodeId holder) {
      return holder < view.members.size() && view.members[holder].*part == view.members[node].*part;
    });
  };
  const auto search = [&](bool other_host) {
    for (const Standing standing : {Standing::present, Standing::slow}) {
      const NodeId found = first_in_order(view.members.size(), anchor, turn, [&](NodeId node) {
        return view.members[node].standing == standing && !shares(node, &Member::disk) &&
               !(other_host && shares(node, &Member::host)) && usable(node);
      });
      if (found != no_node) return found;
    }
    return no_node;
  };

  if (!several_hosts) return search(false);
  const NodeId apart = search(true);
  return apart == no_node && stored_twice(view, holders) ? search(false) : apart;
}

}  // namespace tidewright::store
