#include "control/inventory_feed.hpp"

#include <algorithm>

namespace tidewright::control {

void InventoryFeed::set(InventoryDelta::Key key, Shard& shard, std::vector<store::Holding> holdings) {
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
  InventoryDelta delta{.base = acknowledged_, .next = changes_};
  for (auto next = by_change_.upper_bound(acknowledged_); next != by_change_.end(); ++next) {
    if (delta.shards.size() == shards_per_delta_max) {
      delta.next = next->first - 1;
      delta.complete = false;
      break;
    }
    delta.shards[next->second] = shards_.at(next->second).holdings;
  }
  return delta;
}

}  // namespace tidewright::control
