#include "control/coordinator/catalog.hpp"

#include <algorithm>

#include "store/holders.hpp"

namespace tidewright::control {
namespace {

constexpr std::size_t outcome_sums_max = 65536;  // they go into one write to the registry
constexpr std::size_t leftovers_at_once = 256;

std::uint32_t count_copies(const std::vector<NodeId>& holders, const membership::View& view,
                           bool several_hosts) {
  if (!store::stored_twice(view, holders, several_hosts)) return 1;
  std::set<DiskId> disks;
  for (const NodeId holder : holders) disks.insert(view.members[holder].disk);
  return disks.size() > 2 ? 3 : 2;
}

}  // namespace

Catalog::Catalog(std::uint32_t shards, std::uint32_t legs)
    : legs_(legs),
      shards_(shards, Shard{.cover = {.first_single = legs, .first_double = legs}}),
      shortfall_{shards, shards, shards},
      totals_{.by_reached = {{0, {shards, 0}}}, .shards_by_legs_stored = {{0, shards}}} {}

void Catalog::replace(NodeId node, std::uint32_t shard, std::span<const store::Holding> holdings) {
  if (shard >= shards_.size()) return;
  std::vector<Copy>& copies = shards_[shard].copies;
  std::erase_if(copies, [&](const Copy& copy) { return copy.node == node; });
  const std::size_t others = copies.size();
  for (const store::Holding& holding : holdings) {
    if (holding.first_leg >= holding.end_leg || holding.end_leg > legs_) continue;
    for (const Copy& copy : copies) {
      if (copy.end_leg == holding.end_leg && copy.tally != holding.tally)
        conflict_ = {shard, copy.end_leg - 1};
    }
    copies.push_back({node, holding.first_leg, holding.end_leg, holding.tally, holding.synced});
  }
  if (copies.size() > others) {
    holder_changes_ += has_holdings(node) ? 0 : 1;
    shards_of_[node].insert(shard);
  } else if (const auto held = shards_of_.find(node); held != shards_of_.end()) {
    std::erase(shards_[shard].compared, node);
    held->second.erase(shard);
    if (held->second.empty()) shards_of_.erase(held);
  }
  touch(shard);
}

void Catalog::forget(NodeId node) {
  while (has_holdings(node)) replace(node, *shards_of_.at(node).begin(), {});
}

void Catalog::on_standing_change(NodeId node) {
  if (!has_holdings(node)) return;
  for (const std::uint32_t shard : shards_of_.at(node)) touch(shard);
}

void Catalog::on_hosts_change() {
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) touch(shard);
}

void Catalog::set_done() {
  if (!std::exchange(done_, true)) on_hosts_change();
}

std::size_t Catalog::outcome_sums() const { return std::min(shards_.size(), outcome_sums_max); }

void Catalog::confirm(ByteView outcomes) {
  if (outcomes.size() != outcome_sums() * sizeof(std::uint64_t)) return;
  confirmed_.resize(outcome_sums());
  std::ranges::copy(outcomes, std::as_writable_bytes(std::span(confirmed_)).begin());
  on_hosts_change();
}

Bytes Catalog::outcomes() const {
  std::vector<std::uint64_t> sums(outcome_sums());
  for (std::uint32_t shard = 0; shard < shards_.size(); ++shard)
    sums[shard % sums.size()] += store::outcome_of(shard, cover(shard).tally);
  const ByteView bytes = std::as_bytes(std::span(sums));
  return {bytes.begin(), bytes.end()};
}

std::optional<std::uint64_t> Catalog::outcome(std::uint32_t shard) const {
  if (confirmed_.empty()) return std::nullopt;
  std::uint64_t outcome = confirmed_[shard % confirmed_.size()];
  for (std::uint32_t other = shard % confirmed_.size(); other < shards_.size(); other += confirmed_.size()) {
    if (other == shard) continue;
    if (cover(other).reached < legs_) return std::nullopt;
    outcome -= store::outcome_of(other, cover(other).tally);
  }
  return outcome;
}

bool Catalog::counts(std::uint32_t shard, const Copy& copy, const membership::View& view) const {
  if (!view.alive(copy.node)) return false;
  if (copy.end_leg == legs_ && confirmed_.size() == shards_.size())
    return store::outcome_of(shard, copy.tally) == confirmed_[shard];
  return !done_ || !conflict_ || std::ranges::none_of(shards_[shard].copies, [&](const Copy& other) {
    return other.end_leg == copy.end_leg && other.tally != copy.tally;
  });
}

std::vector<NodeId> Catalog::holders() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, shards] : shards_of_) nodes.push_back(node);
  return nodes;
}

void Catalog::touch(std::uint32_t shard) {
  if (!std::exchange(shards_[shard].stale, true)) stale_.push_back(shard);
}

void Catalog::count(const Cover& cover, int sign) {
  totals_.legs_traced += sign * std::int64_t{cover.legs_traced};
  totals_.steps += sign * cover.tally.steps;
  totals_.bytes += sign * cover.tally.bytes;
  for (std::size_t i = 0; i < job::ending_count; ++i)
    totals_.endings[i] += sign * std::int64_t{cover.tally.endings[i]};
  Totals::Reach& reach = totals_.by_reached[cover.reached];
  reach = {reach.shards + sign, reach.finished + sign * cover.tally.finished};
  if (reach.shards == 0) totals_.by_reached.erase(cover.reached);
  const std::uint32_t legs_stored = std::min(cover.first_missing, cover.first_single);
  if ((totals_.shards_by_legs_stored[legs_stored] += sign) == 0)
    totals_.shards_by_legs_stored.erase(legs_stored);

  if (cover.first_single < legs_) shards_with_single_ += sign;
  if (cover.first_missing < legs_) shortfall_[0] += sign;
  if (std::min(cover.first_missing, cover.first_single) < legs_) shortfall_[1] += sign;
  if (std::min({cover.first_missing, cover.first_single, cover.first_double}) < legs_) shortfall_[2] += sign;
}

bool Catalog::refresh(const membership::View& view, bool several_hosts) {
  const bool was_stale = !stale_.empty();
  for (const std::uint32_t index : std::exchange(stale_, {})) {
    Shard& shard = shards_[index];
    std::array<std::uint32_t, 4> first_with{legs_, legs_, legs_, legs_};
    Cover cover;
    for (const Stretch& stretch : stretches(index, view, several_hosts)) {
      first_with[stretch.copies] = std::min(first_with[stretch.copies], stretch.first_leg);
      if (stretch.copies > 0) cover.legs_traced += stretch.end_leg - stretch.first_leg;
    }
    std::tie(cover.first_missing, cover.first_single, cover.first_double) =
        std::tie(first_with[0], first_with[1], first_with[2]);
    for (const Copy& copy : shard.copies) {
      if (done_ && copy.end_leg < legs_) uneven_.insert(index);
      if (!counts(index, copy, view) || copy.end_leg <= cover.reached) continue;
      cover.reached = copy.end_leg;
      cover.tally = copy.tally;
    }
    count(shard.cover, -1);
    count(cover, +1);
    shard.cover = cover;
    shard.stale = false;
  }
  return was_stale;
}

std::vector<Catalog::Stretch> Catalog::stretches(std::uint32_t shard, const membership::View& view,
                                                 bool several_hosts) const {
  std::vector<Stretch> stretches;
  for (std::uint32_t leg = 0; leg < legs_; leg = stretches.back().end_leg) {
    Stretch stretch{.first_leg = leg, .end_leg = legs_};
    std::vector<NodeId> synced;
    for (const Copy& copy : shards_[shard].copies) {
      if (copy.end_leg <= leg || !counts(shard, copy, view)) continue;
      const bool holds = copy.first_leg <= leg;
      if (holds) stretch.holders.push_back(copy.node);
      if (holds && copy.synced) synced.push_back(copy.node);
      stretch.end_leg = std::min(stretch.end_leg, holds ? copy.end_leg : copy.first_leg);
    }
    std::ranges::sort(stretch.holders);
    stretch.copies = stretch.holders.empty() ? 0 : count_copies(synced, view, several_hosts);
    stretches.push_back(std::move(stretch));
  }
  return stretches;
}

std::vector<Catalog::Leftover> Catalog::take_leftovers(const membership::View& view) {
  std::vector<Leftover> found;
  while (!uneven_.empty() && found.size() < leftovers_at_once) {
    const std::uint32_t index = uneven_.extract(uneven_.begin()).value();
    Shard& shard = shards_[index];
    const Copy* longest = nullptr;
    for (const Copy& copy : shard.copies) {
      if (copy.end_leg == legs_ && counts(index, copy, view) &&
          (!longest || copy.first_leg < longest->first_leg))
        longest = &copy;
    }
    if (longest == nullptr) continue;
    const std::vector<NodeId> before = shard.compared;
    for (const Copy& copy : shard.copies) {
      if (copy.end_leg == legs_ || copy.end_leg <= longest->first_leg || !view.alive(copy.node)) continue;
      if (std::ranges::count(before, copy.node) > 0) continue;
      found.push_back(
          {index, std::max(copy.first_leg, longest->first_leg), copy.end_leg, copy.node, longest->node});
      shard.compared.push_back(copy.node);
    }
  }
  return found;
}

void Catalog::compare_again(std::uint32_t shard) {
  if (!std::exchange(shards_[shard].compared, {}).empty()) uneven_.insert(shard);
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
  Locations locations{.several_hosts = store::several_hosts_alive(view)};
  for (std::uint32_t shard = first_shard; shard < std::min<std::size_t>(end_shard, shards_.size()); ++shard) {
    for (const Copy& copy : shards_[shard].copies) {
      if (!counts(shard, copy, view)) continue;
      locations.copies.push_back({shard, copy.first_leg, copy.end_leg, copy.node, copy.synced});
      locations.nodes.try_emplace(copy.node, view.members[copy.node]);
    }
  }
  return locations;
}

}  // namespace tidewright::control
