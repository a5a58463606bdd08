#include "control/coordinator/catalog.hpp"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "store/holders.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t leftovers_at_once = 256;

__uint128_t number_of(const job::Digest& digest) { return __uint128_t{digest.high} << 64 | digest.low; }

}  // namespace

Catalog::Catalog(std::uint32_t shards, std::uint32_t legs, std::uint32_t wanted)
    : legs_(legs),
      wanted_(std::clamp(wanted, 2U, store::copies_max)),
      shards_(shards, Shard{.cover = {.first_single = legs, .first_double = legs, .first_thin = legs}}),
      shortfall_{shards, shards, shards},
      totals_{.by_reached = {{0, {shards, 0}}}, .shards_by_legs_stored = {{0, shards}}} {}

void Catalog::replace(NodeId node, std::uint32_t shard, std::span<const store::Holding> holdings) {
  if (shard >= shards_.size()) return;
  std::vector<Copy>& copies = shards_.edit(shard).copies;
  const bool was_holder = std::erase_if(copies, [&](const Copy& copy) { return copy.node == node; }) > 0;
  const std::size_t others = copies.size();
  if (!holdings.empty()) copies.reserve(std::max<std::size_t>(others + holdings.size(), wanted_));
  for (const store::Holding& holding : holdings) {
    if (holding.first_leg >= holding.end_leg || holding.end_leg > legs_) continue;
    copies.push_back(
        {node, holding.first_leg, holding.end_leg, holding.synced, false, {}, holding.tally, holding.before});
  }
  judge(shard);
  find_contradictions(shard, node);
  // What is left of a false run may have a true source only now.
  for (const Copy& copy : copies)
    if (copy.is_true == false) compared_.erase({shard, copy.node});
  touch(shard);
  if (was_holder == (copies.size() > others)) return;
  if (!was_holder) {
    holder_changes_ += has_holdings(node) ? 0 : 1;
    shards_of_[node].insert(shard);
  } else if (const auto held = shards_of_.find(node); held != shards_of_.end()) {
    compared_.erase({shard, node});
    held->second.erase(shard);
    if (held->second.empty()) shards_of_.erase(held);
  }
}

void Catalog::forget(NodeId node) {
  if (!has_holdings(node)) return;
  const auto held = shards_of_.at(node);
  for (const std::uint32_t shard : held) replace(node, shard, {});
}

void Catalog::on_standing_change(NodeId node) {
  if (!has_holdings(node)) return;
  for (const std::uint32_t shard : shards_of_.at(node)) touch(shard);
}

void Catalog::on_hosts_change() {
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard)
    if (!shards_[shard].copies.empty()) touch(shard);
}

void Catalog::set_done() {
  if (!std::exchange(done_, true)) on_hosts_change();
}

void Catalog::confirm(ByteView outcomes) {
  confirmed_ = store::Outcomes(outcomes, shards_.size());
  if (confirmed_.empty()) return;
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) {
    judge(shard);
    find_contradictions(shard, no_node);
  }
  on_hosts_change();
}

Bytes Catalog::outcomes() const {
  std::vector<std::uint64_t> all(shards_.size());
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard)
    all[shard] = store::outcome_of(shard, cover(shard).tally);
  return store::Outcomes::encode(all);
}

job::Digest Catalog::digest_before(std::uint32_t end_shard) const {
  __uint128_t sum = totals_.digest;
  for (std::uint32_t shard = end_shard; shard < shards_.size(); ++shard)
    sum -= number_of(cover(shard).tally.digest);
  return {static_cast<std::uint64_t>(sum), static_cast<std::uint64_t>(sum >> 64)};
}

std::optional<std::uint64_t> Catalog::outcome(std::uint32_t shard) const {
  return confirmed_.empty() ? std::nullopt : std::optional(confirmed_[shard]);
}

bool Catalog::contradicts(std::uint32_t shard, const Copy& one, const Copy& other) {
  const auto breaks_off = [shard](const Copy& earlier, const Copy& later) {
    return earlier.end_leg == later.first_leg &&
           !store::follows(later.before, store::outcome_of(shard, earlier.tally));
  };
  return (one.end_leg == other.end_leg && one.tally != other.tally) || breaks_off(one, other) ||
         breaks_off(other, one);
}

// Only copies that end together, or of which one begins where the other ends, can be compared.
void Catalog::find_contradictions(std::uint32_t shard, NodeId reporter) {
  if (shards_[shard].copies.empty()) return;
  boost::container::small_vector<Copy*, 8> by_end;
  for (Copy& copy : shards_.edit(shard).copies) by_end.emplace_back(&copy)->is_contradicted = false;
  const std::span all(by_end.data(), by_end.size());
  std::ranges::sort(all, {}, [](const Copy* copy) { return std::pair(copy->end_leg, copy); });
  for (Copy* one : all) {
    for (const std::uint32_t leg : {one->first_leg, one->end_leg}) {
      for (Copy* other : std::ranges::equal_range(all, leg, {}, &Copy::end_leg)) {
        if (other == one) break;
        if (!contradicts(shard, *one, *other)) continue;
        if (one->node == reporter || other->node == reporter) conflict_ = {shard, leg - 1};
        one->is_contradicted |= other->is_true != false;
        other->is_contradicted |= one->is_true != false;
      }
    }
  }
}

// Backwards from the confirmed end: a true copy tells the outcome at which the true legs before it end.
void Catalog::judge(std::uint32_t shard) {
  if (confirmed_.empty() || shards_[shard].copies.empty()) return;
  std::vector<Copy>& copies = shards_.edit(shard).copies;
  std::ranges::stable_sort(copies, std::greater(), &Copy::end_leg);
  std::map<std::uint32_t, std::uint64_t> outcome_at{{legs_, confirmed_[shard]}};
  for (Copy& copy : copies) {
    copy.is_true.reset();
    const auto known = outcome_at.find(copy.end_leg);
    if (known == outcome_at.end()) continue;
    copy.is_true = store::Outcomes::match(known->second, store::outcome_of(shard, copy.tally));
    if (*copy.is_true && copy.before != 0) outcome_at.emplace(copy.first_leg, copy.before);
  }
}

// Chunks that do not say where they began are proven by nothing.
bool Catalog::is_proven(NodeId node, std::uint32_t shard, std::uint32_t leg) const {
  return std::ranges::any_of(shards_[shard].copies, [&](const Copy& copy) {
    return copy.node == node && copy.first_leg <= leg && leg < copy.end_leg && copy.is_true == true &&
           copy.before != 0;
  });
}

bool Catalog::counts(const Copy& copy, const membership::View& view) const {
  if (!view.alive(copy.node)) return false;
  if (copy.is_true) return *copy.is_true;
  return !done_ || !copy.is_contradicted;
}

bool Catalog::has_disputed_copy(NodeId node) const {
  const auto is_disputed = [node](const Copy& copy) {
    return copy.node == node && !copy.is_true && copy.is_contradicted;
  };
  return done_ && conflict_ && has_holdings(node) &&
         std::ranges::any_of(shards_of_.at(node), [&](std::uint32_t shard) {
           return std::ranges::any_of(shards_[shard].copies, is_disputed);
         });
}

std::vector<NodeId> Catalog::holders() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, shards] : shards_of_) nodes.push_back(node);
  return nodes;
}

void Catalog::touch(std::uint32_t shard) {
  if (!std::exchange(shards_.edit(shard).stale, true)) stale_.push_back(shard);
}

void Catalog::count(const Cover& cover, int sign) {
  totals_.legs_traced += sign * std::int64_t{cover.legs_traced};
  totals_.legs_short += sign * std::int64_t{cover.legs_short};
  totals_.steps += sign * cover.tally.steps;
  totals_.bytes += sign * cover.tally.bytes;
  totals_.digest += sign * number_of(cover.tally.digest);
  for (std::size_t i = 0; i < job::ending_count; ++i)
    totals_.endings[i] += sign * std::int64_t{cover.tally.endings[i]};
  Totals::Reach& reach = totals_.by_reached[cover.reached];
  reach = {reach.shards + sign, reach.finished + sign * cover.tally.finished};
  if (reach.shards == 0) totals_.by_reached.erase(cover.reached);
  const std::uint32_t legs_stored = std::min(cover.first_missing, cover.first_single);
  if ((totals_.shards_by_legs_stored[legs_stored] += sign) == 0)
    totals_.shards_by_legs_stored.erase(legs_stored);

  if (cover.first_single < legs_) shards_with_single_ += sign;
  if (cover.first_thin < legs_) shards_with_thin_ += sign;
  if (cover.first_missing < legs_) shortfall_[0] += sign;
  if (std::min(cover.first_missing, cover.first_single) < legs_) shortfall_[1] += sign;
  if (std::min({cover.first_missing, cover.first_single, cover.first_double}) < legs_) shortfall_[2] += sign;
}

bool Catalog::refresh(const membership::View& view, store::Spread spread) {
  const bool was_stale = !stale_.empty();
  Stretch stretch;
  Sweep sweep;
  for (const std::uint32_t index : std::exchange(stale_, {})) {
    Shard& shard = shards_.edit(index);
    std::array<std::uint32_t, 4> first_with{legs_, legs_, legs_, legs_};
    Cover cover{.first_thin = legs_};
    for (stretch.end_leg = 0; stretch.end_leg < legs_;) {
      advance(stretch, sweep, index, view, spread);
      first_with[stretch.copies] = std::min(first_with[stretch.copies], stretch.first_leg);
      if (is_thin(stretch)) cover.first_thin = std::min(cover.first_thin, stretch.first_leg);
      if (stretch.copies == 0) continue;
      cover.legs_traced += stretch.end_leg - stretch.first_leg;
      if (stretch.copies < wanted_) cover.legs_short += stretch.end_leg - stretch.first_leg;
    }
    std::tie(cover.first_missing, cover.first_single, cover.first_double) =
        std::tie(first_with[0], first_with[1], first_with[2]);
    for (const Copy& copy : shard.copies) {
      if (done_ && (copy.end_leg < legs_ || copy.is_true == false)) uneven_.insert(index);
      if (!counts(copy, view) || copy.end_leg <= cover.reached) continue;
      cover.reached = copy.end_leg;
      cover.tally = copy.tally;
    }
    count(shard.cover, -1);
    count(cover, +1);
    shard.cover = cover;
    shard.stale = false;
    const std::uint32_t stored = std::min(cover.first_missing, cover.first_single);
    if (!done_ && stored > shard.most_stored)
      mark_.add(shards_.size(), index, stored - std::exchange(shard.most_stored, stored));
  }
  if (was_stale && !done_) mark_.legs = std::max(mark_.legs, totals_.shards_by_legs_stored.begin()->first);
  return was_stale;
}

void Catalog::advance(Stretch& stretch, Sweep& sweep, std::uint32_t shard, const membership::View& view,
                      store::Spread spread) const {
  const std::uint32_t leg = stretch.first_leg = std::exchange(stretch.end_leg, legs_);
  stretch.holders.clear();
  stretch.keepers.clear();
  if (leg == 0) {
    sweep.met.clear();
    for (const Copy& copy : shards_[shard].copies)
      if (counts(copy, view)) sweep.ahead.push_back(&copy);
    std::ranges::sort(sweep.ahead, std::greater(),
                      [](const Copy* copy) { return std::pair(copy->first_leg, copy); });
  }
  std::erase_if(sweep.met, [leg](const Copy* copy) { return copy->end_leg <= leg; });
  for (; !sweep.ahead.empty() && sweep.ahead.back()->first_leg <= leg; sweep.ahead.pop_back())
    sweep.met.push_back(sweep.ahead.back());
  if (!sweep.ahead.empty()) stretch.end_leg = sweep.ahead.back()->first_leg;
  for (const Copy* copy : sweep.met) {
    stretch.holders.push_back(copy->node);
    if (copy->synced) stretch.keepers.push_back(copy->node);
    stretch.end_leg = std::min(stretch.end_leg, copy->end_leg);
  }
  std::ranges::sort(stretch.holders);
  stretch.lasting = store::count_copies(view, stretch.keepers, spread);
  stretch.copies = stretch.holders.empty() ? 0 : std::max(stretch.lasting, 1U);
  if (std::erase_if(stretch.keepers, [&](NodeId node) { return !view.stays(node); }) > 0)
    stretch.lasting = store::count_copies(view, stretch.keepers, spread);
  std::ranges::sort(stretch.keepers);
}

std::vector<Catalog::Stretch> Catalog::stretches(std::uint32_t shard, const membership::View& view,
                                                 store::Spread spread) const {
  std::vector<Stretch> stretches;
  Sweep sweep;
  for (Stretch stretch; stretch.end_leg < legs_; stretches.push_back(stretch))
    advance(stretch, sweep, shard, view, spread);
  return stretches;
}

std::size_t Catalog::count_relying_on(const std::set<NodeId>& nodes, const membership::View& view,
                                      store::Spread spread) const {
  if (!has_single_copies() && !has_thin_legs()) return 0;
  const auto relies = [&](const Stretch& stretch) {
    return stretch.lasting < wanted_ &&
           std::ranges::any_of(stretch.holders, [&](NodeId node) { return nodes.contains(node); });
  };
  std::size_t count = 0;
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) {
    if (std::min(cover(shard).first_single, cover(shard).first_thin) == legs_) continue;
    count += std::ranges::any_of(stretches(shard, view, spread), relies) ? 1 : 0;
  }
  return count;
}

bool Catalog::is_spread(const membership::View& view, store::Spread spread) const {
  const auto is_short = [this](const Stretch& stretch) { return stretch.copies < wanted_; };
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard)
    if (std::ranges::any_of(stretches(shard, view, spread), is_short)) return false;
  return true;
}

std::vector<Catalog::Leftover> Catalog::take_leftovers(const membership::View& view) {
  std::vector<Leftover> found;
  while (!uneven_.empty() && found.size() < leftovers_at_once) {
    const std::uint32_t index = uneven_.extract(uneven_.begin()).value();
    const Shard& shard = shards_[index];
    for (const Copy& copy : shard.copies) {
      if (copy.is_true.value_or(copy.end_leg == legs_) || !view.alive(copy.node) ||
          compared_.contains({index, copy.node}))
        continue;
      const Copy* longest = nullptr;
      for (const Copy& source : shard.copies) {
        if (source.is_true.value_or(source.end_leg == legs_) && counts(source, view) &&
            source.first_leg < copy.end_leg && copy.end_leg <= source.end_leg &&
            (!longest || source.first_leg < longest->first_leg))
          longest = &source;
      }
      if (longest == nullptr) continue;
      found.push_back(
          {index, std::max(copy.first_leg, longest->first_leg), copy.end_leg, copy.node, longest->node});
    }
  }
  for (const Leftover& leftover : found) compared_.emplace(leftover.shard, leftover.node);
  return found;
}

void Catalog::compare_again(std::uint32_t shard) {
  const auto first = compared_.lower_bound({shard, 0}), end = compared_.lower_bound({shard + 1, 0});
  if (first != end) uneven_.insert(shard);
  compared_.erase(first, end);
}

std::uint32_t Catalog::reach_of(NodeId node, std::uint32_t shard) const {
  std::uint32_t reach = 0;
  for (const Copy& copy : shards_[shard].copies) {
    if (copy.node == node) reach = std::max(reach, copy.end_leg);
  }
  return reach;
}

Locations Catalog::locate(std::uint32_t first_shard, std::uint32_t end_shard,
                          const membership::View& view) const {
  Locations locations{.spread = store::Spread::of(view)};
  for (std::uint32_t shard = first_shard; shard < std::min<std::size_t>(end_shard, shards_.size()); ++shard) {
    for (const Copy& copy : shards_[shard].copies) {
      if (!counts(copy, view)) continue;
      locations.copies.push_back({shard, copy.first_leg, copy.end_leg, copy.node, copy.synced});
      locations.nodes.try_emplace(copy.node, view.members[copy.node]);
    }
  }
  locations.cut_to_page();
  return locations;
}

}  // namespace tidewright::control
