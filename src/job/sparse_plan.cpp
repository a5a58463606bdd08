#include "job/sparse_plan.hpp"

#include <utility>

#include "job/width.hpp"

namespace tidewright::job {
namespace {

constexpr double enlargement = 2.75;  // a chunk may be three times as large as is planned for
// Afterwards each node still has so many shards, and room for so many.
constexpr std::uint64_t shards_per_node_min = 16;

}  // namespace

void enlarge_shards(Job& job, Plan asked, const ClusterShape& cluster) {
  const auto size = static_cast<std::uint64_t>(enlargement * job.plan.shard_size);
  if (asked.shard_size != 0 || job.trajectories_at_once() < shards_per_node_min * cluster.nodes * size ||
      cluster.particle_memory_bytes < shards_per_node_min * size * trajectory_bytes_min(job))
    return;
  asked.shard_size = static_cast<std::uint32_t>(size);
  asked.leg_steps = job.plan.leg_steps;
  const Plan before = std::exchange(job.plan, asked);
  if (!plan_on(job, cluster)) job.plan = before;
}

}  // namespace tidewright::job
