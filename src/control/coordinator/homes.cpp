#include "control/coordinator/homes.hpp"

#include <algorithm>
#include <boost/range/algorithm_ext/erase.hpp>

#include "base/arithmetic.hpp"
#include "control/coordinator/starvation.hpp"

namespace tidewright::control {
namespace {

// Of one job. Later shards wait here for a home, so that pulses and reports stay far smaller than a frame.
// Sum shards are counted apart: they end only after their particles, whose places they must not take.
constexpr std::uint32_t shards_per_node_max = 1024;
constexpr Duration settled_after =
    10s;  // a home that turns slow later than this was not made so by a new shard
// Moved shards fall behind, and all the others wait for them. A slow home costs less than that in this time.
constexpr Duration passing_slowness = 2s, passing_lateness = 5s;
// Of a starved home: how far it is behind, and what is left. It often catches up, and a move holds its pool
// up for seconds.
constexpr std::uint32_t legs_behind_for_a_move = 12, legs_worth_a_move = 6;
constexpr Duration stillness_before_a_recall = 10s;

// The nodes of a zone fail together, but are found absent one after another. These are the present ones that
// have not been heard since one of their zone fell silent, unless that is most of the cluster.
std::set<NodeId> unheard_since_a_loss(const Census& census) {
  const membership::View& view = census.view;
  const auto zone_of = [&](NodeId node) -> std::string_view {
    return view.members[node].zone.empty() ? view.members[node].host : view.members[node].zone;
  };
  std::map<std::string_view, Duration> lost_at;
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if (!view.alive(node))
      lost_at[zone_of(node)] = std::max(lost_at[zone_of(node)], census.nodes[node].as_of);
  std::set<NodeId> unheard;
  std::size_t present = 0;
  for (NodeId node = 0; node < census.nodes.size() && !lost_at.empty(); ++node) {
    if (!view.present(node)) continue;
    ++present;
    const auto loss = lost_at.find(zone_of(node));
    if (loss != lost_at.end() && loss->second > 0s &&
        census.nodes[node].as_of <= loss->second + 2 * census.pace.beat())
      unheard.insert(node);
  }
  return 2 * unheard.size() > present ? std::set<NodeId>() : unheard;
}

}  // namespace

// Deals shards to the least loaded nodes of a pool.
class Homes::Chooser {
 public:
  // By NodeId: all its shards, and the sum shards among them.
  struct Counts {
    std::vector<std::uint32_t> shards, sums;
  };
  static Counts count(const Homes& homes, std::size_t nodes) {
    Counts counts{std::vector(nodes, 0U), std::vector(nodes, 0U)};
    for (std::uint32_t index = 0; index < homes.shards_.size(); ++index) {
      const auto add = [&](NodeId node) {
        ++counts.shards[node];
        counts.sums[node] += index >= homes.outline_.particle_shards() ? 1 : 0;
      };
      if (homes.shards_[index].ordered) add(homes.shards_[index].chosen);
      std::ranges::for_each(homes.shards_[index].homes, add);
    }
    return counts;
  }

  Chooser(const Homes& homes, const membership::View& view, placement::Pool pool,
          std::span<const double> weights, const Counts& counts)
      : homes_(homes),
        view_(view),
        pool_(std::move(pool)),
        weights_(weights),
        shards_(counts.shards),
        sums_(counts.sums),
        turns_(shards_.size()) {
    const std::vector<NodeId>& seated = pool_.seats.holders;
    for (std::size_t seat = 0; seat < seated.size(); ++seat)
      turns_[seated[seat]] = (seat + homes.id_ % seated.size()) % seated.size();
    for (const auto standing : {membership::Standing::present, membership::Standing::slow}) {
      if (!queue_.empty()) break;
      for (const NodeId node : pool_.nodes)
        if (view.members[node].standing == standing) queue_.insert(place_of(node));
      for (const NodeId node : seated)
        if (view.members[node].standing == standing) row_.insert(row_.end(), threads_of(node), node);
    }
    TW_CHECK(!queue_.empty());  // some node of the sector is alive
  }

  // A holder of the checkpoint need not fetch it, and so is preferred while it has less than its share.
  NodeId choose(std::uint32_t shard, const std::vector<NodeId>& holders, NodeId avoid) {
    auto pick = std::ranges::find_if(queue_, [&](const Queue::value_type& place) {
      const NodeId node = std::get<NodeId>(place);
      return node != avoid && !homes_.failing_.contains(node) && !is_stocked(node, shard) &&
             !is_full(node, shard);
    });
    if (pick == queue_.end() || avoid == no_node) pick = first_to_take(shard, avoid);
    if (pick == queue_.end()) pick = first_to_take(shard, no_node);
    const std::size_t share =
        divide_up(homes_.outline_.shards_per_member() * pool_.places.size(), queue_.size());
    for (const NodeId holder : holders) {
      const auto entry = queue_.find(place_of(holder));
      if (holder == avoid || entry == queue_.end() || is_stocked(holder, shard)) continue;
      if (avoid != no_node && homes_.failing_.contains(holder)) continue;
      if (shards_[holder] < share || std::get<double>(*entry) <= std::get<double>(*pick)) pick = entry;
    }
    const NodeId node = std::get<NodeId>(*pick);
    add(node, shard, 1);
    return node;
  }

  // The first members have their homes where they will be stepped, so that results have not far to go.
  NodeId choose_first(std::uint32_t shard) {
    const job::Job& job = homes_.outline_;
    if (pool_.places.size() == 1 || shard >= job.shards_at_once() || row_.empty())
      return choose(shard, {}, no_node);
    const std::uint32_t each = job.shards_per_member(), rank = pool_.rank_of(shard / each);
    const double place = job.plan.grid.has_owners() ? pool_.first_spans().home_of(rank, shard % each, each)
                                                    : (rank * each + shard % each + 0.5) / each /
                                                          static_cast<double>(pool_.places.size());
    const NodeId node = row_[static_cast<std::size_t>(place * static_cast<double>(row_.size()))];
    if (weights_[node] < 1 || is_full(node, shard) || is_stocked(node, shard))
      return choose(shard, {}, no_node);
    add(node, shard, 1);
    return node;
  }

  bool are_all_stocked(std::uint32_t shard) const { return first_to_take(shard, no_node) == queue_.end(); }
  // Unless they are.
  bool has_room(std::uint32_t shard) const {
    return !is_full(std::get<NodeId>(*first_to_take(shard, no_node)), shard);
  }

  void withdraw(NodeId node, std::uint32_t shard) { add(node, shard, -1); }

  // If another node would be clearly less loaded with a shard than `home` is, takes one off `home`.
  bool relieve(NodeId home, std::uint32_t shard) {
    if (std::get<double>(*queue_.begin()) >= static_cast<double>(shards_[home]) / capacity_of(home))
      return false;
    add(home, shard, -1);
    return true;
  }

 private:
  using Queue = std::set<std::tuple<double, std::uint64_t, NodeId>>;

  int threads_of(NodeId node) const { return std::max<int>(view_.members[node].threads, 1); }
  double capacity_of(NodeId node) const { return threads_of(node) * weights_[node]; }

  Queue::value_type place_of(NodeId node) const {
    return {(shards_[node] + 1.0) / capacity_of(node), turns_[node], node};
  }

  bool is_of_sums(std::uint32_t shard) const { return shard >= homes_.outline_.particle_shards(); }
  bool is_stocked(NodeId node, std::uint32_t shard) const {
    return homes_.stocked_.contains(node) && !is_of_sums(shard);
  }
  bool is_full(NodeId node, std::uint32_t shard) const {
    return (is_of_sums(shard) ? sums_[node] : shards_[node] - sums_[node]) >= shards_per_node_max;
  }
  Queue::const_iterator first_to_take(std::uint32_t shard, NodeId avoid) const {
    return std::ranges::find_if(queue_, [&](const Queue::value_type& place) {
      return std::get<NodeId>(place) != avoid && !is_stocked(std::get<NodeId>(place), shard);
    });
  }

  void add(NodeId node, std::uint32_t shard, int shards) {
    const bool queued = queue_.erase(place_of(node)) > 0;
    shards_[node] += shards;
    if (is_of_sums(shard)) sums_[node] += shards;
    if (queued) queue_.insert(place_of(node));
  }

  const Homes& homes_;
  const membership::View& view_;
  const placement::Pool pool_;
  std::span<const double> weights_;
  std::vector<std::uint32_t> shards_, sums_;  // as in Counts
  // By NodeId. Ties go round from a seat that depends on the job, so that small jobs do not all share one
  // home.
  std::vector<std::uint32_t> turns_;
  Queue queue_;
  std::vector<NodeId> row_;  // once for each thread
};

Homes::Homes(JobId id, const job::Job& outline)
    : id_(id), outline_(outline), shards_(outline.shards()), foremost_legs_(outline.field.members) {}

void Homes::report(NodeId node, const std::vector<std::uint32_t>& shards, const Census& census) {
  std::vector<std::uint32_t>& before = reported_[node];
  if (before == shards) return;
  std::vector<std::uint32_t> sorted = shards;
  std::ranges::sort(sorted);
  for (const std::uint32_t index : before) {
    if (index >= shards_.size() || std::ranges::binary_search(sorted, index)) continue;
    boost::remove_erase(shards_.edit(index).homes, node);
    shards_.edit(index).left_at = census.now;
  }
  for (const std::uint32_t index : sorted) {
    if (index >= shards_.size()) continue;
    Shard& shard = shards_.edit(index);
    if (std::ranges::count(shard.homes, node) == 0) shard.homes.push_back(node);
    if (shard.chosen == node) shard.ordered = false;
  }
  before = shards;
}

void Homes::set_stocked(NodeId node, bool is_stocked) {
  if (is_stocked)
    stocked_.insert(node);
  else
    stocked_.erase(node);
}

void Homes::forget(NodeId node) {
  reported_.erase(node);
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].homes.empty() && shards_[index].chosen != node) continue;
    Shard& shard = shards_.edit(index);
    boost::remove_erase(shard.homes, node);
    if (shard.chosen == node)
      shard = {.homes = shard.homes, .lost_by = node, .shunned = shard.lost_by == node ? node : no_node};
  }
}

void Homes::clear() {
  shards_ = Sparse<Shard>(shards_.size());
  reported_.clear();
}

bool Homes::is_tended(std::uint32_t index, const Census& census) const {
  const Shard& shard = shards_[index];
  return census.now - shard.left_at < census.pace.patience() ||
         std::ranges::any_of(shard.homes, [&](NodeId home) { return census.view.alive(home); });
}

bool Homes::needs_home(const Shard& shard, const Census& census, bool anyone_present) const {
  const auto serves = [&](NodeId node) {
    // A node is called slow for some time after it was last late, so that alone does not show that it lasts.
    const NodeFacts& facts = census.nodes[node];
    const bool passing = (shard.slow_until && census.now < *shard.slow_until) ||
                         (!facts.cannot_step && facts.late_for < passing_lateness);
    const bool borne = (passing || census.now - shard.chosen_at < shard.slowness_borne) &&
                       !facts.cannot_store && census.view.stays(node);
    return anyone_present && !borne ? census.view.present(node) : census.view.alive(node);
  };
  if (std::ranges::any_of(shard.homes, serves)) return false;
  // A home that has finished may be heard before the holders of its last chunk are.
  if (census.now - shard.left_at < census.pace.patience()) return false;
  if (!shard.ordered || !serves(shard.chosen)) return true;
  // However long that takes, the order is not lost until the node has answered a later pulse.
  return census.nodes[shard.chosen].as_of > shard.chosen_at &&
         census.now - shard.chosen_at > census.pace.patience();
}

// No other node can take the shard yet. A home that is leaving, or cannot go on, gives it up all the same, as
// a dead one does: the others may get room only once it no longer holds them back.
void Homes::release(std::uint32_t index, const Census& census, OrdersByNode& orders) const {
  for (const NodeId home : shards_[index].homes) {
    const NodeFacts& facts = census.nodes[home];
    if (census.view.alive(home) && !census.view.present(home) &&
        (!census.view.stays(home) || facts.cannot_store || facts.cannot_step))
      orders[home].abandon.emplace_back(id_, index);
  }
}

// Its own work may be what makes each of its homes seem slow, and every move loses the leg in hand.
void Homes::bear_slowness_longer(Shard& shard, const Census& census) {
  if (std::ranges::none_of(shard.homes, [&](NodeId home) { return census.view.alive(home); })) return;
  const Duration stayed = census.now - shard.chosen_at;
  shard.slowness_borne = stayed > shard.slowness_borne + settled_after ? 0s : 2 * stayed;
}

void Homes::abandon_extra_homes(std::uint32_t index, const Catalog& catalog, const Census& census,
                                OrdersByNode& orders) {
  const Catalog::Cover& cover = catalog.cover(index);
  const bool stored = std::min(cover.first_missing, cover.first_single) == outline_.legs();
  if (shards_[index].homes.size() < (stored ? 1U : 2U)) return;

  Shard& shard = shards_.edit(index);
  std::vector<NodeId> living(shard.homes.begin(), shard.homes.end());
  std::erase_if(living, [&](NodeId home) { return !census.view.alive(home); });
  if (!stored) {
    if (living.size() < 2) return;
    const auto merit = [&](NodeId home) {
      const bool chosen = home == shard.chosen;
      const std::uint32_t reach = std::max(catalog.reach_of(home, index), chosen ? shard.chosen_leg : 0);
      return std::tuple(census.view.present(home), reach, chosen);
    };
    // The choice must stand, or each home in turn might be told to leave.
    shard.chosen = std::ranges::max(living, {}, merit);
    shard.chosen_leg = outline_.legs();
    shard.ordered = false;
    std::erase(living, shard.chosen);
  }
  for (const NodeId home : living) orders[home].abandon.emplace_back(id_, index);
}

void Homes::note_failing_nodes(const Census& census) {
  if (!dealt_among_) began_at_ = census.now;
  failing_.clear();
  for (NodeId node = 0; node < census.nodes.size(); ++node)
    if (census.view.present(node) && census.nodes[node].steadiness.keeps_failing(began_at_, census.now))
      failing_.insert(node);
  failing_.merge(unheard_since_a_loss(census));
}

bool Homes::can_be_home_to_itself(const placement::Pool& pool, const membership::View& view) const {
  const auto is_sound = [&](NodeId node) { return view.present(node) && !failing_.contains(node); };
  return 2 * std::ranges::count_if(pool.nodes, is_sound) > std::ssize(pool.seats.holders);
}

// Moving a shard wastes the leg in hand, so it is done only when the cluster has grown by half, and settled.
bool Homes::cluster_has_grown(std::size_t present, Duration now) {
  present -= failing_.size();
  if (std::exchange(present_, present) != present) present_since_ = now;
  if (!dealt_among_ || 2 * present < 3 * *dealt_among_ || now - present_since_ < 2s) return false;
  dealt_among_ = present;
  return true;
}

bool Homes::has_a_home_of_sums(std::uint32_t member) const {
  for (std::uint32_t part = 0; part < outline_.plan.sum_parts; ++part) {
    const Shard& shard = shards_[outline_.sum_shard(member, 0) + part];
    if (shard.ordered || !shard.homes.empty()) return true;
  }
  return false;
}

// If a home has left a done job's shard unmended, the leg that it began from may be another run's.
std::uint32_t Homes::first_to_trace(std::uint32_t index, const Catalog& catalog) const {
  const Shard& shard = shards_[index];
  return shard.afresh || (shard.remade_since && shard.left_at > *shard.remade_since)
             ? 0
             : catalog.cover(index).first_missing;
}

// Members begin in order, each when there are fewer than `teams` unfinished ones before it.
std::vector<bool> Homes::members_that_wait(const Catalog& catalog) const {
  std::vector<bool> unfinished(outline_.field.members), waits(outline_.field.members);
  if (outline_.teams() == outline_.field.members) return waits;
  for (std::uint32_t index = 0; index < shards_.size(); ++index)
    if (catalog.cover(index).reached < outline_.legs()) unfinished[outline_.member_of_shard(index)] = true;
  for (std::uint32_t member = 0, before = 0; member < waits.size(); before += unfinished[member++] ? 1 : 0)
    waits[member] = unfinished[member] && before >= outline_.teams();
  return waits;
}

// A done job's particles are stored only when their shard ends, so they must not be held to the pace of sums
// that wait for them to be stored. The sums are counted again afterwards.
std::vector<bool> Homes::members_whose_sums_wait(const Catalog& catalog) const {
  std::vector<bool> waits(outline_.field.members);
  if (!catalog.is_done() || outline_.plan.sum_parts == 0) return waits;
  for (std::uint32_t index = 0; index < outline_.particle_shards(); ++index)
    if (catalog.cover(index).first_missing < outline_.legs()) waits[outline_.member_of_shard(index)] = true;
  return waits;
}

// By member, the leg before which its particles stop until their sums are stored.
std::vector<std::uint32_t> Homes::ends_of_rounds(const Catalog& catalog) const {
  std::vector<std::uint32_t> ends(outline_.field.members, outline_.legs());
  const std::uint32_t round = outline_.plan.round_legs;
  if (round == 0 || catalog.is_done()) return ends;
  for (std::uint32_t index = outline_.particle_shards(); index < shards_.size(); ++index) {
    std::uint32_t& end = ends[outline_.member_of_shard(index)];
    end = std::min(end, (catalog.cover(index).reached / round + 1) * round);
  }
  return ends;
}

// Traces the shard's first run of missing legs, or a done job's to the end. Nothing if its seeds cannot be
// had just now.
std::optional<ledger::TraceOrder> Homes::order_for(std::uint32_t index, const Catalog& catalog,
                                                   const Census& census, const SeedSource& seeds) const {
  ledger::TraceOrder order{.job = id_, .shard = index, .first_leg = first_to_trace(index, catalog)};
  if (catalog.is_done()) {
    order.outcome = catalog.outcome(index);
    if (!order.outcome) return std::nullopt;
  }
  if (outline_.seeding.listed && index < outline_.particle_shards()) {
    auto holders = seeds(index);
    if (!holders) return std::nullopt;
    order.seed_holders = std::move(*holders);
  }
  for (Catalog::Stretch& stretch : catalog.stretches(index, census.view, census.spread())) {
    if (stretch.end_leg == order.first_leg) order.holders = std::move(stretch.holders);
    if (stretch.first_leg == order.first_leg) order.end_leg = stretch.end_leg;
  }
  if (shards_[index].afresh || order.outcome) order.end_leg = outline_.legs();
  return order;
}

// A hole cuts every prefix short, so it must not wait for the home to reach the end of the run. Only the home
// knows whether it has passed the hole or is filling it, and it ignores the order in the second case.
void Homes::recall_to_hole(std::uint32_t index, const Catalog& catalog, const Census& census,
                           const SeedSource& seeds, OrdersByNode& orders) {
  const Catalog::Cover& cover = catalog.cover(index);
  const bool is_holed = cover.first_missing < cover.reached && !catalog.is_done();
  if (!is_holed && !shards_[index].holed_at) return;
  Shard& shard = shards_.edit(index);
  if (!is_holed) return shard.holed_at.reset();
  if (!shard.holed_at) shard.holed_at = census.now;
  const Duration grace = repair_grace + census.pace.slack;
  if (census.now - *shard.holed_at < grace) return;
  has_holes_ = true;
  if (census.now - shard.recalled_at >= grace) recall(index, outline_.legs(), catalog, census, seeds, orders);
}

// A shard that has lost its last legs shows no hole until it stores another. The sums' leg limit may forbid
// that, while their recount waits for the lost legs. Each recall fetches seeds, so the intervals double.
void Homes::recall_hindmost(Duration still, const Catalog& catalog, const Census& census,
                            const SeedSource& seeds, OrdersByNode& orders) {
  if (still < stillness_before_a_recall + census.pace.slack || catalog.is_done()) return;
  std::vector<std::uint32_t> hindmost(outline_.field.members, outline_.legs());
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    std::uint32_t& leg = hindmost[outline_.member_of_shard(index)];
    leg = std::min(leg, catalog.cover(index).first_missing);
  }
  const std::vector<std::uint32_t> round_ends = ends_of_rounds(catalog);
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    const std::uint32_t member = outline_.member_of_shard(index), leg = catalog.cover(index).first_missing;
    const std::uint32_t end_leg = index < outline_.particle_shards() ? round_ends[member] : outline_.legs();
    if (leg == hindmost[member] && leg < end_leg && census.now - shards_[index].recalled_at >= still / 2)
      recall(index, end_leg, catalog, census, seeds, orders);
  }
}

void Homes::recall(std::uint32_t index, std::uint32_t end_leg, const Catalog& catalog, const Census& census,
                   const SeedSource& seeds, OrdersByNode& orders) {
  const Shard& shard = shards_[index];
  const auto home = std::ranges::find_if(shard.homes, [&](NodeId node) { return census.view.alive(node); });
  if (shard.ordered || home == shard.homes.end()) return;
  if (auto order = order_for(index, catalog, census, seeds)) {
    order->end_leg = std::min(order->end_leg, end_leg);
    orders[*home].trace.push_back(std::move(*order));
    shards_.edit(index).recalled_at = census.now;
  }
}

std::size_t Homes::reconcile(const Catalog& catalog, const Census& census, const placement::Pools& pools,
                             const SeedSource& seeds, OrdersByNode& orders) {
  // A wider sector moves no home: the plan gave the homes room enough, and a move loses the leg in hand.
  const std::size_t present =
      std::ranges::count(census.view.members, membership::Standing::present, &membership::Member::standing);
  const bool anyone_present =
      std::ranges::any_of(pools.all().nodes, [&](NodeId node) { return census.view.present(node); });
  note_failing_nodes(census);
  const bool spread = cluster_has_grown(present, census.now);
  const std::uint32_t legs = outline_.legs();
  const std::vector<bool> waits = members_that_wait(catalog), sums_wait = members_whose_sums_wait(catalog);
  const std::vector<double> weights = home_weights(census.view, census.nodes);
  const std::vector<std::uint32_t> round_ends = ends_of_rounds(catalog);
  // By pool, and last for the whole sector, which serves the pools that have lost too many.
  std::vector<std::optional<Chooser>> choosers(pools.count() + 1);
  std::optional<Chooser::Counts> counts;
  std::vector<std::uint32_t> chooser_of(pools.count());
  for (std::uint32_t pool = 0; pool < pools.count(); ++pool)
    chooser_of[pool] = can_be_home_to_itself(pools[pool], census.view) ? pool : pools.count();
  std::size_t placed = 0;
  has_holes_ = lacks_room_ = false;
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    recall_to_hole(index, catalog, census, seeds, orders);
    abandon_extra_homes(index, catalog, census, orders);
    // A shard that only waits for its turn is not edited, and so takes no memory.
    const Shard& seen = shards_[index];
    if (index >= outline_.particle_shards() && sums_wait[outline_.member_of_shard(index)]) {
      for (const NodeId home : seen.homes) orders[home].abandon.emplace_back(id_, index);
      continue;
    }
    if (seen.afresh && catalog.cover(index).first_single == legs) shards_.edit(index).afresh = false;
    if (seen.remade_since && catalog.cover(index).first_missing == legs)
      shards_.edit(index).remade_since.reset();
    const std::uint32_t first_leg = first_to_trace(index, catalog);
    const std::uint32_t end_leg = index < outline_.particle_shards() && !seen.afresh
                                      ? round_ends[outline_.member_of_shard(index)]
                                      : legs;
    if (first_leg >= end_leg) continue;
    if (first_leg == 0 && waits[outline_.member_of_shard(index)]) {
      release(index, census, orders);
      continue;
    }
    const bool slow = std::ranges::any_of(
        seen.homes, [&](NodeId home) { return census.view.alive(home) && !census.view.present(home); });
    if (slow != seen.slow_until.has_value())
      shards_.edit(index).slow_until =
          slow ? std::optional(census.now + std::max(leg_time_, passing_slowness)) : std::nullopt;
    const bool homeless = needs_home(seen, census, anyone_present);
    std::uint32_t& foremost = foremost_legs_[outline_.member_of_shard(index)];
    const std::uint32_t stored = std::min(first_leg, catalog.cover(index).first_single);
    foremost = std::max(foremost, stored);
    const bool may_move = seen.homes.size() == 1 && !seen.ordered && first_leg + 2 < legs;
    const bool lags = may_move && weights[seen.homes.front()] < 1 &&
                      stored + legs_behind_for_a_move <= foremost && foremost + legs_worth_a_move <= legs;
    if (!homeless && !(spread && may_move) && !lags) continue;
    const std::uint32_t pool = chooser_of[pools.of_member(outline_.member_of_shard(index))];
    std::optional<Chooser>& chooser = choosers[pool];
    if (!counts) counts = Chooser::count(*this, census.nodes.size());
    if (!chooser)
      chooser.emplace(*this, census.view, pool < pools.count() ? pools[pool] : pools.all(), weights, *counts);
    // An order that was lost must not take the room that is needed to give it again.
    if (homeless && seen.ordered) {
      chooser->withdraw(seen.chosen, index);
      shards_.edit(index).ordered = false;
    }
    // A member's sum shards can end only together, so none of them waits once one has a place.
    const bool is_of_sums = index >= outline_.particle_shards(),
               are_stocked = chooser->are_all_stocked(index);
    if (are_stocked ||
        (!chooser->has_room(index) && !(is_of_sums && has_a_home_of_sums(outline_.member_of_shard(index))))) {
      lacks_room_ |= homeless && !is_of_sums && !are_stocked;
      if (homeless) release(index, census, orders);
      continue;
    }
    if (!homeless && !chooser->relieve(seen.homes.front(), index)) continue;

    std::optional<ledger::TraceOrder> order = order_for(index, catalog, census, seeds);
    if (!order) continue;
    order->end_leg = std::min(order->end_leg, end_leg);
    Shard& shard = shards_.edit(index);
    if (homeless) bear_slowness_longer(shard, census);
    NodeId last = homeless ? shard.chosen : shard.homes.front();
    if (last == no_node) last = shard.shunned;  // a node that keeps dying is always the least loaded
    shard.chosen = last == no_node && first_leg == 0 ? chooser->choose_first(index)
                                                     : chooser->choose(index, order->holders, last);
    shard.chosen_leg = homeless ? first_leg : legs;  // the old home is to leave, however far it has got
    shard.chosen_at = census.now;
    shard.ordered = true;
    shard.afresh = false;
    if (catalog.is_done() && !shard.remade_since) shard.remade_since = census.now;
    orders[shard.chosen].trace.push_back(std::move(*order));
    ++placed;
  }
  if (placed > 0) dealt_among_ = std::min(std::max<std::size_t>(present, 1), dealt_among_.value_or(no_node));
  return placed;
}

}  // namespace tidewright::control
