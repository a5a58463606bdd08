// The coordinator's order to be home to a shard. Repeating it is harmless, and so are two homes.
#pragma once

#include "job/particle.hpp"

namespace tidewright::ledger {

struct TraceOrder {
  JobId job = 0;
  std::uint32_t shard = 0;
  std::uint32_t first_leg = 0, end_leg = 0;
  std::vector<NodeId> holders;   // of the leg before first_leg
  std::vector<job::Seed> seeds;  // the shard's rows, if the job has a seed file

  void serialize(auto& archive) { archive(job, shard, first_leg, end_leg, holders, seeds); }
};

}  // namespace tidewright::ledger
