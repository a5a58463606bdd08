// Turns a store's inventory into deltas. Each delta repeats whatever has not been acknowledged, so
// any of them may be lost.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "store/holding.hpp"
#include "store/paper.hpp"

namespace tidewright::control {

// A job's deed is reported as one more shard, which no job has.
constexpr std::uint32_t deed_shard = ~0U;
store::Holding as_holding(JobId job, const store::Filed& filed);
store::Filed filed_in(const std::vector<store::Holding>& holdings);
// Whether it is a sound copy of a deed that has come so far.
bool counts_as(const store::Filed& filed, store::Stamp needed);

struct InventoryDelta {
  using Key = store::ShardKey;

  // It takes a reader who has every change up to `base` as far as `next`.
  std::uint64_t base = 0, next = 0;
  bool complete = true;  // or else there is more than one delta may carry
  // All that the node now holds of each shard named, which may be nothing. The lists are flat, since the
  // coordinator reads tens of thousands of entries a second.
  std::vector<std::pair<Key, std::uint32_t>> shards;  // and how many of the holdings are its own
  std::vector<store::Holding> holdings;

  void for_each_shard(const std::function<void(Key, const std::vector<store::Holding>&)>& visit) const;
  void serialize(auto& archive) { archive(base, next, complete, shards, holdings); }
};

// The coordinator could not read of every new leg of a very large job. So its shards take this many turns, of
// a beat each, at telling that they have grown.
std::uint32_t inventory_turns(std::uint32_t shards);

class InventoryFeed {
 public:
  static constexpr std::size_t shards_per_delta_max = 1024, holdings_per_delta_max = 2048;

  void update(const std::vector<store::Holding>& inventory);
  void update(InventoryDelta::Key key, std::vector<store::Holding> holdings);  // of one shard
  // The same, but if all that was told of the shard still holds, the news waits for `release`.
  void update_at_leisure(InventoryDelta::Key key, std::vector<store::Holding> holdings);
  void release(const std::function<bool(InventoryDelta::Key)>& is_due);
  // The reader has every change up to this one. A new reader starts again from 0.
  void acknowledge(std::uint64_t change);
  InventoryDelta delta() const;

 private:
  struct Shard {
    std::uint64_t change = 0;
    std::vector<store::Holding> holdings;  // if empty, it is kept only until that is acknowledged
  };
  void set(InventoryDelta::Key key, Shard& shard, std::vector<store::Holding> holdings);

  std::map<InventoryDelta::Key, Shard> shards_;
  std::map<std::uint64_t, InventoryDelta::Key> by_change_;
  std::map<InventoryDelta::Key, std::vector<store::Holding>> untold_;
  std::uint64_t changes_ = 0, acknowledged_ = 0;
};

}  // namespace tidewright::control
