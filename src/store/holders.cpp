#include "store/holders.hpp"

#include <algorithm>
#include <array>

namespace tidewright::store {
namespace {

using membership::Member;
using membership::Standing;
using membership::View;

DiskId disk_of(const Member& member) { return member.disk; }
std::string_view host_of(const Member& member) { return member.host; }
std::string_view zone_of(const Member& member) { return member.zone.empty() ? member.host : member.zone; }

// Up to copies_max.
template <class Part>
std::uint32_t count_distinct(const View& view, std::span<const NodeId> nodes,
                             Part (*part_of)(const Member&)) {
  std::array<Part, copies_max> seen{};
  std::uint32_t count = 0;
  for (const NodeId node : nodes) {
    if (node >= view.members.size()) continue;
    const Part part = part_of(view.members[node]);
    if (std::count(seen.begin(), seen.begin() + count, part) == 0) seen[count++] = part;
    if (count == copies_max) break;
  }
  return count;
}

bool is_new(const View& view, std::span<const NodeId> holders, NodeId node, auto part_of) {
  return std::ranges::none_of(holders, [&](NodeId holder) {
    return holder < view.members.size() && part_of(view.members[holder]) == part_of(view.members[node]);
  });
}

// The first place and its three partners. The one half way round is the likeliest to be in another zone, so
// it stands in for the others. Then all that suit, from a start of its own: in a zone or host that has most
// of the ring, many neighbours have no partner outside.
NodeId first_in_order(std::span<const NodeId> ring, std::size_t first, std::uint32_t turn, const auto& suits,
                      const std::function<bool(NodeId)>& usable) {
  const std::size_t nodes = ring.size();
  std::size_t near[] = {0, nodes / 2, nodes / 4, nodes / 2 + nodes / 4};
  std::rotate(near + 1, near + 1 + turn % 3, near + 2 + turn % 3);
  for (const std::size_t distance : near) {
    const NodeId node = ring[(first + distance) % nodes];
    if (suits(node) && usable(node)) return node;
  }
  std::vector<NodeId> rest;
  std::ranges::copy_if(ring, std::back_inserter(rest), suits);
  for (std::size_t i = 0; i < rest.size(); ++i) {
    const NodeId node = rest[(first + nodes / 2 + turn % 3 + i) % rest.size()];
    if (usable(node)) return node;
  }
  return no_node;
}

auto by_zone(const View& view) {
  return [&view](NodeId node) { return std::pair<std::string_view, NodeId>(view.members[node].zone, node); };
}

}  // namespace

Spread Spread::of(const View& view) { return Ring(view).spread(); }

std::uint32_t count_copies(const View& view, std::span<const NodeId> holders, Spread spread) {
  const auto bound = [&](auto part_of, std::uint32_t all) {
    const std::uint32_t count = count_distinct(view, holders, part_of);
    return count < all ? count : copies_max;
  };
  return std::min({bound(disk_of, copies_max), bound(host_of, spread.hosts), bound(zone_of, spread.zones)});
}

bool adds_to(const View& view, std::span<const NodeId> holders, NodeId node, Spread spread,
             std::uint32_t wanted) {
  const auto adds = [&](auto part_of, std::uint32_t all) {
    return count_distinct(view, holders, part_of) < std::min(wanted, all) &&
           is_new(view, holders, node, part_of);
  };
  return is_new(view, holders, node, disk_of) &&
         (adds(disk_of, copies_max) || adds(host_of, spread.hosts) || adds(zone_of, spread.zones));
}

Ring::Ring(const View& view) {
  bool any_zone = false;
  for (NodeId node = 0; node < view.members.size(); ++node) {
    if (!view.stays(node)) continue;
    nodes_.push_back(node);
    any_zone |= !view.members[node].zone.empty();
  }
  std::vector<NodeId> useful = nodes_;
  std::erase_if(useful, [&](NodeId node) { return view.members[node].has_useless_disk; });
  const auto count = [&](auto part_of) {
    return std::max(count_distinct(view, useful, part_of),
                    std::min(count_distinct(view, nodes_, part_of), 2U));
  };
  if (nodes_.empty()) return;
  spread_.hosts = count(host_of);
  living_spread_.hosts = count_distinct(view, nodes_, host_of);
  if (!any_zone) return;
  spread_.zones = count(zone_of);
  living_spread_.zones = count_distinct(view, nodes_, zone_of);
  std::ranges::sort(nodes_, {}, by_zone(view));
}

NodeId Ring::after(const View& view, NodeId node, std::size_t places) const {
  return node_at(std::ranges::lower_bound(nodes_, by_zone(view)(node), {}, by_zone(view)) - nodes_.begin() +
                 places);
}

NodeId Ring::next_holder(const View& view, NodeId anchor, std::span<const NodeId> holders,
                         const std::function<bool(NodeId)>& usable, std::uint32_t turn, Spread spread) const {
  if (nodes_.empty()) return no_node;
  // Nodes that leave together are neighbours, and must not all have the same partners.
  const std::size_t first =
      view.stays(anchor)
          ? std::ranges::lower_bound(nodes_, by_zone(view)(anchor), {}, by_zone(view)) - nodes_.begin()
          : anchor + std::size_t{turn};
  const auto search = [&](bool other_zone, bool other_host) {
    for (const Standing standing : {Standing::present, Standing::slow}) {
      const auto suits = [&](NodeId node) {
        return view.members[node].standing == standing && is_new(view, holders, node, disk_of) &&
               (!other_host || is_new(view, holders, node, host_of)) &&
               (!other_zone || is_new(view, holders, node, zone_of));
      };
      const NodeId found = first_in_order(nodes_, first, turn, suits, usable);
      if (found != no_node) return found;
    }
    return no_node;
  };

  const bool zones = spread.zones > 1, hosts = spread.hosts > 1;
  const bool lacks_zone = zones && count_distinct(view, holders, zone_of) < 2;
  const bool lacks_host = hosts && count_distinct(view, holders, host_of) < 2;
  NodeId found = search(zones, hosts);
  if (found == no_node && zones && hosts && (lacks_zone || !lacks_host)) found = search(true, false);
  if (found == no_node && zones && hosts && !lacks_zone) found = search(false, true);
  if (found == no_node && (zones || hosts) && !lacks_zone && !lacks_host) found = search(false, false);
  return found;
}

}  // namespace tidewright::store
