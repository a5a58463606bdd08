#include "job/width.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidewright::job {
namespace {

constexpr double step_s = 50e-9, record_s = 200e-9;
constexpr double bytes_per_s =
    200e6;  // of wind that one node reads or generates, or of records that it stores
// A narrow job has memory to spare, so that its shards and members never take turns.
constexpr double snapshots_held = 16, particle_memory_spare = 2;
constexpr std::uint64_t sum_part_bytes = 32 * MiB;

double nodes_wanted(const Job& job, const ClusterShape& cluster) {
  const auto real = [](std::uint64_t count) { return static_cast<double>(count); };
  const double steps = real(job.trajectories()) * job.timeline.steps,
               records = steps / job.timeline.record_every;
  const double work_s = std::max(step_s * steps, record_s * records);
  const std::uint32_t pool_nodes = job.plan.pool_nodes > 0 ? job.plan.pool_nodes : Plan::usual_pool_nodes;
  // Each term is in proportion to the members, so an ensemble takes as many nodes in one job as in several.
  return std::max(
      {2.0, pool_nodes / 2.0 * job.teams(), work_s / Plan::narrow_job_s * cluster.nodes / cluster.threads,
       (real(job.field_bytes()) + 2 * records * real(job.record_bytes())) / bytes_per_s / Plan::narrow_job_s,
       snapshots_held * real(job.field.snapshot_bytes()) * job.teams() / real(cluster.field_memory_bytes)});
}

bool has_memory_to_spare(const Job& job, const ClusterShape& part) {
  const std::uint64_t bytes = part.nodes * part.particle_memory_bytes;
  return job.plan.round_legs == 0 && sum_part_bytes * job.plan.sum_parts * job.teams() <= bytes &&
         particle_memory_spare *
                 static_cast<double>(job.trajectories_at_once() * trajectory_bytes_min(job)) <=
             static_cast<double>(bytes);
}

}  // namespace

Result<> plan_on(Job& job, const ClusterShape& cluster) {
  const std::uint32_t given = std::exchange(job.plan.nodes, 0);
  const Plan asked = job.plan;
  // A later job must find each slab in the disk cache of the node that it asks.
  const bool is_cached = cluster.has_disk_cache && job.field.flow == field::Flow::files;
  const double wanted = is_cached
                            ? cluster.nodes
                            : std::min<double>(given > 0 ? given : nodes_wanted(job, cluster), cluster.nodes);
  for (auto nodes = static_cast<std::uint32_t>(std::ceil(wanted)); 2 * nodes < cluster.nodes; nodes *= 2) {
    ClusterShape part = cluster;
    part.nodes = nodes;
    part.threads = std::uint64_t{cluster.threads} * nodes / cluster.nodes;
    part.all_particle_memory_bytes =
        std::max(cluster.all_particle_memory_bytes, cluster.nodes * cluster.particle_memory_bytes);
    if (complete_plan(job, part) && (given > 0 || has_memory_to_spare(job, part))) {
      job.plan.nodes = nodes;
      return {};
    }
    job.plan = asked;
  }
  return complete_plan(job, cluster);
}

}  // namespace tidewright::job
