// Turns a store's inventory into deltas. Each delta repeats whatever has not been acknowledged, so
// any of them may be lost.
#pragma once

#include <deque>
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
  bool complete = true;      // or else there is more than one delta may carry
  bool has_backlog = false;  // even if it is complete, it leaves out some shards of jobs that have ended
  // All that the node now holds of each shard named, which may be nothing. The lists are flat, since the
  // coordinator reads tens of thousands of entries a second.
  std::vector<std::pair<Key, std::uint32_t>> shards;  // and how many of the holdings are its own
  std::vector<store::Holding> holdings;

  void for_each_shard(const std::function<void(Key, const std::vector<store::Holding>&)>& visit) const;
  void serialize(auto& archive) { archive(base, next, complete, has_backlog, shards, holdings); }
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

  // A reader that has heard nothing of a shard may hear of it later: such shards wait in a backlog. One that
  // changes meanwhile is told of at once, so no claim that the reader has is ever left standing by this.
  //
  // As update(), but a shard that has never been told of goes into the backlog.
  void update_in_backlog(InventoryDelta::Key key, std::vector<store::Holding> holdings);
  // Only for a reader that has heard nothing yet.
  void put_in_backlog(const std::function<bool(InventoryDelta::Key)>& may_wait);
  // Lets so many go beyond what the reader has acknowledged.
  void release_backlog(std::size_t window);
  std::size_t backlog_size() const { return backlog_.size(); }

  // The reader has every change up to this one. A new reader starts again from 0.
  void acknowledge(std::uint64_t change);
  InventoryDelta delta() const;

 private:
  struct Shard {
    std::uint64_t change = 0;              // 0 while it is in the backlog
    std::vector<store::Holding> holdings;  // if empty, it is kept only until that is acknowledged
  };
  void set(InventoryDelta::Key key, Shard& shard, std::vector<store::Holding> holdings);

  std::map<InventoryDelta::Key, Shard> shards_;
  std::map<std::uint64_t, InventoryDelta::Key> by_change_;
  std::map<InventoryDelta::Key, std::vector<store::Holding>> untold_;
  std::deque<InventoryDelta::Key> backlog_;  // some may have left it by changing
  std::uint64_t changes_ = 0, acknowledged_ = 0;
  std::uint64_t last_released_ = 0;  // a change
  std::size_t released_ = 0;         // since all those that came from the backlog were last acknowledged
};

}  // namespace tidewright::control
