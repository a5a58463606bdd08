#include "control/coordinator/copies.hpp"

#include <algorithm>
#include "control/coordinator/volumes.hpp"

#include "store/holders.hpp"

namespace tidewright::control {
namespace {

constexpr Duration repeat_after = 1s;
constexpr Duration other_target_after = 5s;  // the link to the first may be cut
constexpr Duration steady_after = 45s;
constexpr std::size_t targets_max = 8;
constexpr std::size_t orders_max = 1024;  // for one node in one pulse: it would queue no more
// Whatever jobs come first, they leave room for the more urgent orders of later ones.
constexpr std::size_t top_up_orders_max = 768, spare_orders_max = 256;
constexpr Duration stuck_after = other_target_after * (targets_max + 1);

std::size_t turn_since(Duration first_ordered_at, const Census& census) {
  return static_cast<std::size_t>((census.now - first_ordered_at) / (other_target_after + census.pace.slack));
}

// When the last was, if nodes are lost in turn: the other holder of a chunk may then well be the next. Nodes
// that fall silent together may only be cut off.
std::optional<Duration> last_of_losses_in_turn(const Census& census) {
  constexpr Duration lately = 10s, apart = 1s;
  Duration first = Duration::max(), last{};
  for (NodeId node = 0; node < census.nodes.size(); ++node) {
    const Steadiness& record = census.nodes[node].steadiness;
    if (census.view.alive(node)) continue;
    if (record.was_absent_before(census.now)) first = {};
    if (census.now - record.lost_at() > lately) continue;
    first = std::min(first, record.lost_at());
    last = std::max(last, record.lost_at());
  }
  return last > first && last - first >= apart ? std::optional(last) : std::nullopt;
}

// Whether it will have so many copies once its holders have checked their disks, which may take hours. A node
// that keeps starting anew is not waited for.
bool awaits_check(const Catalog::Stretch& stretch, const Census& census, std::uint32_t copies) {
  std::vector<NodeId> holders = stretch.keepers;
  for (const NodeId node : stretch.holders) {
    const NodeFacts& facts = census.nodes[node];
    if (census.view.stays(node) && !facts.status.disk.checked && facts.status.disk.fault.empty() &&
        census.now - facts.joined_at > steady_after)
      holders.push_back(node);
  }
  return store::count_copies(census.view, holders, census.spread()) >= copies;
}

// A node that keeps coming and going begins the turns anew each time, so the first must do without it.
NodeId choose_source(const std::vector<NodeId>& holders, std::size_t first, std::size_t turn,
                     const Census& census) {
  for (std::size_t next = first; turn == 0 && next < first + holders.size(); ++next)
    if (!census.is_restless(holders[next % holders.size()])) return holders[next % holders.size()];
  return holders[(first + turn) % holders.size()];
}

// `next` gives the best node that it may use, or no_node. The choices go round the first few that it gives.
NodeId choose_target(std::size_t choice, const Census& census, const auto& next) {
  std::vector<NodeId> targets;
  const auto usable = [&](NodeId node) {
    return census.nodes[node].status.disk.fault.empty() && std::ranges::count(targets, node) == 0;
  };
  if (choice == 0) {
    const NodeId steady = next([&](NodeId node) { return usable(node) && !census.is_restless(node); }, true);
    if (steady != no_node) return steady;
  }
  while (targets.size() <= choice % targets_max) {
    const NodeId node = next(usable, targets.empty());
    if (node == no_node) break;
    targets.push_back(node);
  }
  return targets.empty() ? no_node : targets[choice % targets_max % targets.size()];
}

}  // namespace

void Copies::mend(const Catalog& catalog, const Homes& homes, const Census& census, bool hurry,
                  OrdersByNode& orders) {
  const Duration lag = census.pace.slack + census.pace.beat() * (inventory_turns(shards_.size()) - 1);
  const Duration untended_grace = hurry ? census.pace.patience() : census.grace() + lag;
  const auto lost_at =
      !catalog.is_done() && catalog.has_single_copies() ? last_of_losses_in_turn(census) : std::nullopt;
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    const std::uint32_t leg = catalog.cover(index).first_single;
    if (leg == legs_ && shards_[index].leg == legs_) continue;
    Shard& shard = shards_.edit(index);
    if (leg != shard.leg) {
      shard = {.leg = leg, .since = census.now};
      moved_at_ = census.now;
    }
    if (leg == legs_ || census.now - shard.ordered_at < repeat_after) continue;
    const Duration grace = homes.is_tended(index, census) ? repair_grace + lag : untended_grace;
    // A copy that has been lacking only since after the loss may be on its way.
    const Duration urgent_grace =
        lost_at && shard.since - *lost_at < census.pace.beat() ? 0s : 3 * census.pace.beat();
    if (census.now - shard.since < (lost_at ? std::min(grace, urgent_grace) : grace)) continue;

    shard.ordered_at = census.now;
    const Duration first_ordered_at =
        std::exchange(shard.first_ordered_at, std::nullopt).value_or(census.now);
    const std::size_t turn = turn_since(first_ordered_at, census);
    // A done job's copies leave the links to a node's other partners to running jobs.
    const std::uint32_t partner = catalog.is_done() ? 0 : store::turn_of(index);
    for (const Catalog::Stretch& stretch : catalog.stretches(index, census.view, census.spread())) {
      if (stretch.copies != 1 || awaits_check(stretch, census, 2)) continue;
      shard.first_ordered_at = first_ordered_at;
      // Every holder tries a target before the next is taken, so that in time every pair has had a turn.
      const NodeId source = choose_source(stretch.holders, 0, turn, census);
      if (orders[source].copy.size() >= orders_max) continue;
      const auto next_disk = [&](const auto& usable, bool) {
        return census.ring.next_holder(census.view, source, stretch.holders, usable, 0, store::Spread());
      };
      NodeId target =
          choose_target(turn / stretch.holders.size(), census, [&](const auto& usable, bool is_first) {
            const NodeId next =
                census.ring.next_holder(census.view, source, stretch.holders, usable, partner);
            // If it can reach no other host, a neighbour that can will be a later turn's source.
            return next != no_node || is_first ? next : next_disk(usable, false);
          });
      // No other zone or host takes any. A second disk does not count for one, but is better than none.
      if (target == no_node && !store::stored_twice(census.view, stretch.keepers, store::Spread()))
        target = choose_target(turn / stretch.holders.size(), census, next_disk);
      if (target == no_node) continue;
      orders[source].copy.push_back({id_, index, stretch.first_leg, stretch.end_leg, target, false,
                                     catalog.is_proven(source, index, stretch.first_leg), true});
    }
  }
}

void Copies::top_up(const Catalog& catalog, const Census& census, OrdersByNode& orders) {
  if (!catalog.has_thin_legs() && !topped_up_at_) return;
  const membership::View& view = census.view;
  const Duration grace = census.grace() + census.pace.slack;
  for (std::uint32_t index = 0; index < thin_.size(); ++index) {
    const std::uint32_t leg = catalog.cover(index).first_thin;
    if (leg == legs_ && thin_[index].leg == legs_) continue;
    Shard& shard = thin_.edit(index);
    if (leg != shard.leg) {
      shard = {.leg = leg, .since = shard.leg == legs_ ? census.now : shard.since};
      topped_up_at_ = census.now;
    }
    if (leg == legs_ || census.now - shard.ordered_at < repeat_after) continue;
    shard.ordered_at = census.now;
    const bool may_be_a_pause = catalog.is_done() && census.now - shard.since < grace;
    for (const Catalog::Stretch& stretch : catalog.stretches(index, view, census.spread())) {
      if (!catalog.is_thin(stretch) || (may_be_a_pause && stretch.lasting == stretch.copies)) continue;
      if (awaits_check(stretch, census, catalog.wanted())) continue;
      if (!shard.first_ordered_at) shard.first_ordered_at = census.now;
      const std::size_t turn = turn_since(*shard.first_ordered_at, census);
      const NodeId source = choose_source(stretch.holders, store::turn_of(index), turn, census);
      if (orders[source].copy.size() >= top_up_orders_max) continue;
      // Whoever sends it, the target is the same, so an order that only waits in a queue is not doubled.
      const NodeId anchor = stretch.keepers.empty()
                                ? stretch.holders.front()
                                : stretch.keepers[store::turn_of(index) % stretch.keepers.size()];
      const NodeId target =
          choose_target(turn / stretch.holders.size(), census, [&](const auto& usable, bool) {
            const auto helps = [&](NodeId node) {
              return usable(node) && std::ranges::count(stretch.holders, node) == 0 &&
                     store::adds_to(view, stretch.keepers, node, census.spread(), catalog.wanted());
            };
            return census.ring.next_holder(view, anchor, stretch.keepers, helps, store::turn_of(index));
          });
      if (target == no_node) continue;
      orders[source].copy.push_back({id_, index, stretch.first_leg, stretch.end_leg, target, false,
                                     catalog.is_proven(source, index, stretch.first_leg), true, true});
    }
  }
  if (!catalog.has_thin_legs()) topped_up_at_.reset();
}

bool Copies::is_top_up_stalled(const Census& census) const {
  return topped_up_at_ && turn_since(*topped_up_at_, census) > 0;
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
  std::map<VolumeKey, std::uint64_t> held_bytes;
  for (NodeId node = 0; node < view.members.size(); ++node) {
    held_bytes[volume_of(node, census)] += census.nodes[node].status.disk.held_bytes;
  }
  const auto has_room = [&](NodeId node) {
    const store::DiskHealth& disk = census.nodes[node].status.disk;
    return disk.fault.empty() && disk.free_bytes > held_bytes[volume_of(node, census)];
  };

  std::vector<bool> asked(view.members.size());
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    if (catalog.cover(index).first_double == legs_) continue;
    std::vector<NodeId> sources;
    for (const Catalog::Stretch& stretch : catalog.stretches(index, view, census.spread())) {
      if (stretch.copies != 2 || catalog.is_thin(stretch) || awaits_check(stretch, census, store::copies_max))
        continue;
      const NodeId source = stretch.holders[index % stretch.holders.size()];
      if (asked[source] || orders[source].copy.size() >= spare_orders_max) continue;
      sources.push_back(source);
      const NodeId target = census.ring.next_holder(view, source, stretch.holders, [&](NodeId node) {
        return has_room(node) &&
               store::adds_to(view, stretch.keepers, node, census.spread(), store::copies_max);
      });
      if (target == no_node) continue;
      orders[source].copy.push_back({id_, index, stretch.first_leg, stretch.end_leg, target, true});
    }
    for (const NodeId source : sources) asked[source] = true;
  }
}

}  // namespace tidewright::control
