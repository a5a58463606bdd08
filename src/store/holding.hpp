// A node's inventory is a list of holdings: only what it has synced, or has checked since it started.
#pragma once

#include "store/chunk.hpp"

namespace tidewright::store {

using ShardKey = std::pair<JobId, std::uint32_t>;  // job and shard

// Consecutive legs of one shard, each of which follows from the one before.
struct Holding {
  JobId job = 0;
  std::uint32_t shard = 0;
  std::uint32_t first_leg = 0, end_leg = 0;
  Tally tally;  // of the last of them
  // Or else they are intact and can be read, but may lie only in the page cache, and are not counted.
  bool synced = true;
  std::uint64_t before = 0;  // the outcome that the first of them was begun from

  bool operator==(const Holding&) const = default;
  void serialize(auto& archive) { archive(job, shard, first_leg, end_leg, tally, synced, before); }
};

}  // namespace tidewright::store
