#include "control/coordinator/copies.hpp"

#include <algorithm>

#include "store/holders.hpp"

namespace tidewright::control {
namespace {

constexpr Duration repeat_after = 1s;
constexpr Duration other_target_after = 5s;  // the link to the first may be cut
constexpr std::size_t targets_max = 8;
constexpr std::size_t orders_max = 1024;  // for one node in one pulse: it would queue no more
constexpr Duration stuck_after = other_target_after * (targets_max + 1);

}  // namespace

void Copies::mend(const Catalog& catalog, const Homes& homes, const Census& census, bool hurry,
                  OrdersByNode& orders) {
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    const std::uint32_t leg = catalog.cover(index).first_single;
    if (leg == legs_ && shards_[index].leg == legs_) continue;
    Shard& shard = shards_.edit(index);
    if (leg != shard.leg) {
      shard = {.leg = leg, .since = census.now};
      moved_at_ = census.now;
    }
    if (leg == legs_ || census.now - shard.ordered_at < repeat_after) continue;
    const bool at_once = hurry && !homes.is_tended(index, census);
    if (census.now - shard.since < (at_once ? census.pace.patience() : repair_grace + census.pace.slack))
      continue;

    shard.ordered_at = census.now;
    if (!shard.first_ordered_at) shard.first_ordered_at = census.now;
    const auto turn = static_cast<std::size_t>((census.now - *shard.first_ordered_at) /
                                               (other_target_after + census.pace.slack));
    for (const Catalog::Stretch& stretch : catalog.stretches(index, census.view, census.several_hosts)) {
      if (stretch.copies != 1) continue;
      // Every holder tries a target before the next is taken, so that in time every pair has had a turn.
      const NodeId source = stretch.holders[turn % stretch.holders.size()];
      const std::size_t choice = turn / stretch.holders.size() % targets_max;
      std::vector<NodeId> targets;
      while (targets.size() <= choice) {
        const auto usable = [&](NodeId node) {
          return census.nodes[node].status.disk.fault.empty() && std::ranges::count(targets, node) == 0;
        };
        NodeId next = store::next_holder(census.view, source, stretch.holders, usable);
        // If it can reach no other host, a neighbour that can will be a later turn's source.
        if (next == no_node && !targets.empty())
          next = store::next_holder(census.view, source, stretch.holders, usable, false);
        if (next == no_node) break;
        targets.push_back(next);
      }
      if (targets.empty() || orders[source].copy.size() >= orders_max) continue;
      const NodeId target = targets[choice % targets.size()];
      orders[source].copy.push_back({id_, index, stretch.first_leg, stretch.end_leg, target, false,
                                     catalog.is_proven(source, index, stretch.first_leg), true});
    }
  }
}

bool Copies::is_overdue(const Census& census) const {
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    const std::optional<Duration>& ordered_at = shards_[index].first_ordered_at;
    if (ordered_at && census.now - *ordered_at > other_target_after + census.pace.slack) return true;
  }
  return false;
}

std::vector<std::uint32_t> Copies::take_stuck(const Census& census, Duration repaired_at) {
  std::vector<std::uint32_t> stuck;
  if (census.now - std::max(moved_at_, repaired_at) < stuck_after + targets_max * census.pace.slack)
    return stuck;
  moved_at_ = census.now;
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].first_ordered_at) stuck.push_back(index);
  }
  return stuck;
}

// A spare or a repair would make a leftover look like a whole copy. So this comes first, and again with each
// order that mend() is about to give.
void Copies::compare_leftovers(Catalog& catalog, const Census& census, OrdersByNode& orders) {
  for (std::uint32_t index = 0; catalog.has_single_copies() && index < shards_.size(); ++index) {
    const Shard& shard = shards_[index];
    if (shard.leg < legs_ && census.now - shard.since >= repair_grace + census.pace.slack &&
        census.now - shard.ordered_at >= repeat_after) {
      catalog.compare_again(index);
    }
  }
  for (const auto& [shard, first_leg, end_leg, node, source] : catalog.take_leftovers(census.view)) {
    orders[source].copy.push_back({id_, shard, first_leg, end_leg, node, false, true});
    spares_at_ = census.now;
  }
}

void Copies::add_spares(const Catalog& catalog, const Census& census, OrdersByNode& orders) {
  if (census.now - spares_at_ < repeat_after) return;
  spares_at_ = census.now;

  // Nodes of one host may share a disk. Spares never take it past half full.
  const membership::View& view = census.view;
  std::map<std::string_view, std::uint64_t> held_bytes;
  for (NodeId node = 0; node < view.members.size(); ++node) {
    held_bytes[view.members[node].host] += census.nodes[node].status.disk.held_bytes;
  }
  const auto has_room = [&](NodeId node) {
    const store::DiskHealth& disk = census.nodes[node].status.disk;
    return disk.fault.empty() && disk.free_bytes > held_bytes[view.members[node].host];
  };

  std::vector<bool> asked(view.members.size());
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    if (catalog.cover(index).first_double == legs_) continue;
    std::vector<NodeId> sources;
    for (const Catalog::Stretch& stretch : catalog.stretches(index, view, census.several_hosts)) {
      if (stretch.copies != 2) continue;
      const NodeId source = stretch.holders[index % stretch.holders.size()];
      if (asked[source]) continue;
      sources.push_back(source);
      const NodeId target = store::next_holder(view, source, stretch.holders, has_room);
      if (target == no_node) continue;
      orders[source].copy.push_back({id_, index, stretch.first_leg, stretch.end_leg, target, true});
    }
    for (const NodeId source : sources) asked[source] = true;
  }
}

}  // namespace tidewright::control
