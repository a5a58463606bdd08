#include "control/inventory_feed.hpp"

#include <algorithm>
#include <utility>

#include "base/arithmetic.hpp"

namespace tidewright::control {

store::Holding as_holding(JobId job, const store::Filed& filed) {
  return {.job = job,
          .shard = deed_shard,
          .first_leg = static_cast<std::uint32_t>(filed.stamp.rank),
          .end_leg = filed.defined ? 1U : 0U,
          .tally = {.digest = {filed.stamp.results, filed.stamp.affirmed},
                    .steps = filed.stamp.former_ids,
                    .bytes = filed.legs_stored},
          .synced = !filed.doubted};
}

store::Filed filed_in(const std::vector<store::Holding>& holdings) {
  if (holdings.empty() || holdings[0].first_leg > static_cast<std::uint32_t>(store::Rank::deleted)) return {};
  return {holdings[0].end_leg > 0,
          {static_cast<store::Rank>(holdings[0].first_leg), holdings[0].tally.digest.low,
           holdings[0].tally.digest.high, static_cast<std::uint32_t>(holdings[0].tally.steps)},
          !holdings[0].synced,
          static_cast<std::uint32_t>(holdings[0].tally.bytes)};
}

bool counts_as(const store::Filed& filed, store::Stamp needed) {
  // A cancelled job's deed has a higher rank than a finished one's, but does not say as much.
  const bool says_less = needed.rank == store::Rank::finished && filed.stamp.rank == store::Rank::stopped;
  return filed.defined && !filed.doubted && !needed.replaces(filed.stamp) && !says_less;
}

void InventoryDelta::for_each_shard(
    const std::function<void(Key, const std::vector<store::Holding>&)>& visit) const {
  std::vector<store::Holding> own;
  auto first = holdings.begin();
  for (const auto& [key, count] : shards) {
    if (count > holdings.end() - first) return;
    own.assign(first, first + count);
    first += count;
    visit(key, own);
  }
}

std::uint32_t inventory_turns(std::uint32_t shards) {
  constexpr std::uint32_t shards_per_turn = 32768, turns_max = 8;
  return std::clamp<std::uint32_t>(divide_up(shards, shards_per_turn), 1, turns_max);
}

void InventoryFeed::set(InventoryDelta::Key key, Shard& shard, std::vector<store::Holding> holdings) {
  untold_.erase(key);
  if (shard.holdings == holdings) return;
  by_change_.erase(shard.change);
  shard = {++changes_, std::move(holdings)};
  by_change_[shard.change] = key;
}

void InventoryFeed::update(const std::vector<store::Holding>& inventory) {
  std::map<InventoryDelta::Key, std::vector<store::Holding>> held;
  for (const store::Holding& holding : inventory) held[{holding.job, holding.shard}].push_back(holding);
  for (auto& [key, shard] : shards_) {
    if (!held.contains(key)) set(key, shard, {});
  }
  for (auto& [key, holdings] : held) set(key, shards_[key], std::move(holdings));
}

void InventoryFeed::update(InventoryDelta::Key key, std::vector<store::Holding> holdings) {
  untold_.erase(key);
  if (!holdings.empty() || shards_.contains(key)) set(key, shards_[key], std::move(holdings));
}

void InventoryFeed::update_at_leisure(InventoryDelta::Key key, std::vector<store::Holding> holdings) {
  const auto still_holds = [](const store::Holding& told, const store::Holding& now) {
    return told == now || (told.first_leg == now.first_leg && told.before == now.before &&
                           told.end_leg < now.end_leg && told.synced && now.synced);
  };
  const auto known = shards_.find(key);
  const bool has_only_grown = known == shards_.end()
                                  ? holdings.size() == 1 && holdings[0].first_leg == 0 && holdings[0].synced
                                  : std::ranges::equal(known->second.holdings, holdings, still_holds);
  if (!has_only_grown) return update(key, std::move(holdings));
  untold_[key] = std::move(holdings);
}

void InventoryFeed::release(const std::function<bool(InventoryDelta::Key)>& is_due) {
  for (auto next = untold_.begin(); next != untold_.end();)
    if (const auto here = next++; is_due(here->first)) {
      auto news = untold_.extract(here);
      update(news.key(), std::move(news.mapped()));
    }
}

void InventoryFeed::update_in_backlog(InventoryDelta::Key key, std::vector<store::Holding> holdings) {
  const auto known = shards_.find(key);
  if (holdings.empty() || (known != shards_.end() && known->second.change != 0))
    return update(key, std::move(holdings));
  untold_.erase(key);
  if (known == shards_.end()) backlog_.push_back(key);
  shards_[key].holdings = std::move(holdings);
}

void InventoryFeed::put_in_backlog(const std::function<bool(InventoryDelta::Key)>& may_wait) {
  for (auto& [key, shard] : shards_) {
    if (shard.change == 0 || shard.holdings.empty() || !may_wait(key)) continue;
    by_change_.erase(std::exchange(shard.change, 0));
    backlog_.push_back(key);
  }
  released_ = 0;
}

void InventoryFeed::release_backlog(std::size_t window) {
  if (acknowledged_ >= last_released_) released_ = 0;
  for (; !backlog_.empty() && released_ < window; backlog_.pop_front()) {
    const auto shard = shards_.find(backlog_.front());
    if (shard == shards_.end() || shard->second.change != 0) continue;
    by_change_[last_released_ = shard->second.change = ++changes_] = shard->first;
    ++released_;
  }
}

void InventoryFeed::acknowledge(std::uint64_t change) {
  change = std::min(change, changes_);
  for (auto next = by_change_.upper_bound(acknowledged_);
       next != by_change_.end() && next->first <= change;) {
    if (shards_.at(next->second).holdings.empty()) {
      shards_.erase(next->second);
      next = by_change_.erase(next);
    } else {
      ++next;
    }
  }
  acknowledged_ = change;
}

InventoryDelta InventoryFeed::delta() const {
  InventoryDelta delta{.base = acknowledged_, .next = changes_, .has_backlog = !backlog_.empty()};
  for (auto next = by_change_.upper_bound(acknowledged_); next != by_change_.end(); ++next) {
    if (delta.shards.size() == shards_per_delta_max || delta.holdings.size() >= holdings_per_delta_max) {
      delta.next = next->first - 1;
      delta.complete = false;
      break;
    }
    const std::vector<store::Holding>& holdings = shards_.at(next->second).holdings;
    delta.shards.emplace_back(next->second, holdings.size());
    delta.holdings.insert(delta.holdings.end(), holdings.begin(), holdings.end());
  }
  return delta;
}

}  // namespace tidewright::control
