// The coordinator's order to be home to a shard. Repeating it is harmless, and so are two homes.
#pragma once

#include "job/particle.hpp"

namespace tidewright::ledger {

// For each piece of the stored seeds that has rows of a shard.
using SeedHolders = std::vector<std::vector<NodeId>>;

struct TraceOrder {
  JobId job = 0;
  std::uint32_t shard = 0;
  std::uint32_t first_leg = 0, end_leg = 0;
  std::vector<NodeId> holders;   // of the leg before first_leg
  std::vector<job::Seed> seeds;  // the shard's rows, if the job has any. The node fetches them
  // If this is a job::Recount's serial, the node is to be no home, but to release copies for first_leg alone.
  std::uint32_t recount = 0;
  bool stays_home = false;  // and to step those itself
  // If the job has been done: the store::outcome_of() that the shard must come to. `end_leg` is then the
  // job's.
  std::optional<std::uint64_t> outcome;
  SeedHolders seed_holders;

  void serialize(auto& archive) {
    archive(job, shard, first_leg, end_leg, holders, seed_holders, recount, stays_home, outcome);
  }
};

}  // namespace tidewright::ledger
