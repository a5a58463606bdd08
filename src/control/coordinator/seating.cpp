#include "control/coordinator/seating.hpp"

#include <algorithm>
#include <tuple>

namespace tidewright::control {

Seating seat_nodes(Seating seating, const membership::View& view, const std::function<bool(NodeId)>& has_gone,
                   bool is_tracing) {
  const std::vector<membership::Member>& members = view.members;
  std::vector<NodeId>& holders = seating.seats.holders;
  // The roster that they were stored with may have been damaged since.
  if (seating.seats.dealt > holders.size() ||
      std::ranges::any_of(holders, [&](NodeId node) { return node >= members.size(); }))
    seating = {};
  seating.is_cached |= is_tracing && std::ranges::any_of(members, &membership::Member::has_disk_cache);

  std::vector<bool> is_seated(members.size());
  std::vector<std::size_t> empty;
  for (std::size_t seat = 0; seat < holders.size(); ++seat) {
    is_seated[holders[seat]] = true;
    if (!view.stays(holders[seat])) empty.push_back(seat);
  }
  for (NodeId node = 0; node < members.size(); ++node) {
    if (is_seated[node] || !view.stays(node)) continue;
    const auto best = std::ranges::max_element(empty, {}, [&](std::size_t seat) {
      return std::pair(has_gone(holders[seat]), members[holders[seat]].zone == members[node].zone);
    });
    if (best == empty.end()) {
      holders.push_back(node);
      continue;
    }
    holders[*best] = node;
    empty.erase(best);
  }

  const std::size_t odd = holders.size() - seating.seats.dealt + std::ranges::count_if(holders, has_gone);
  const bool is_free = !is_tracing && !seating.is_cached;
  if (odd > 0 && (is_free || seating.seats.dealt == 0 || (odd > 1 && 3 * odd > seating.seats.dealt))) {
    std::erase_if(holders, has_gone);
    std::ranges::sort(holders, {}, [&](const NodeId& node) { return std::tie(members[node].zone, node); });
    seating.seats.dealt = holders.size();
  }
  return seating;
}

}  // namespace tidewright::control
