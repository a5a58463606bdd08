// The plan of a job whose results will be a small part of what they could be.
#pragma once

#include "job/plan.hpp"

namespace tidewright::job {

// Each leg of a shard is a chunk, which costs much the same however few particles it has. So this enlarges
// many small shards, as far as their chunks stay within `chunk_bytes_max` even if every particle lasts. The
// job's plan is complete, and was made from `asked`. A size that the user gave is kept.
void enlarge_shards(Job& job, Plan asked, const ClusterShape& cluster);

}  // namespace tidewright::job
