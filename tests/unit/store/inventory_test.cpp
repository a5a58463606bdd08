#include "store/inventory.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tidewright::store {
namespace {

std::vector<Holding> holdings_by_walking(const Inventory& inventory) {
  std::vector<Holding> all;
  for (const auto& [key, entry] : inventory.entries()) {
    if (all.empty() || ChunkKey{all.back().job, all.back().shard, all.back().end_leg} != key ||
        (entry.before != 0 && entry.before != outcome_of(key.shard, all.back().tally))) {
      all.push_back({.job = key.job, .shard = key.shard, .first_leg = key.leg, .before = entry.before});
    }
    all.back().end_leg = key.leg + 1;
    all.back().tally = entry.tally;
  }
  return all;
}

TEST(Inventory, HoldingsAreTheRunsOfItsChunksWhateverTheOrderOfChanges) {
  std::mt19937 random(1);
  const auto below = [&](std::uint32_t end) { return static_cast<std::uint32_t>(random() % end); };
  Inventory inventory;
  for (std::uint64_t change = 0; change < 30'000; ++change) {
    const ChunkKey key{below(2), below(3), below(8)};
    if (below(100) == 0) {
      inventory.remove(key.job);
    } else if (below(3) == 0) {
      inventory.remove(key);
    } else if (change < 10'000) {
      inventory.add(key, {.tally = {.finished = change}});
    } else {
      inventory.add(
          key, {.tally = {.finished = below(2)}, .before = outcome_of(key.shard, {.finished = below(2)})});
    }
    ASSERT_EQ(inventory.holdings(), holdings_by_walking(inventory)) << change;
  }
}

}  // namespace
}  // namespace tidewright::store
