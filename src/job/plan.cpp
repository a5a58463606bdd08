#include "job/plan.hpp"

#include <fmt/format.h>

#include <cmath>

#include "base/arithmetic.hpp"
#include "job/bricks.hpp"
#include "job/summing.hpp"
#include "job/windows.hpp"

namespace tidewright::job {
namespace {

// The least that the nodes of one member should hold. With files, part of it is the readers'.
constexpr std::uint64_t snapshots_generated = 4, snapshots_read = 8;
// With that least, a member that needs all its wind has none read ahead. Those that must take turns anyway
// may as well have room.
constexpr std::uint64_t snapshots_read_in_turns = 16;

constexpr double step_s = 50e-9;     // a guess, since the physics has not been timed
constexpr double record_s = 200e-9;  // on its whole way to two disks
// A failure repeats up to a leg of some particles, and prefixes grow by legs. Checkpoints cost traffic.
constexpr double leg_s_min = 0.4, leg_s_max = 20;
constexpr std::uint64_t legs_min = 2, legs_wanted = 16, leg_steps_min = 200;
constexpr std::uint64_t checkpoints_bytes_unfelt = 16 * MiB;  // on a node, in the whole job
constexpr std::uint64_t record_bytes_per_checkpoint_byte = 6;
constexpr std::uint64_t home_bytes_min =
    256;  // for a trajectory; with less, legs would be mostly checkpoints
constexpr std::uint64_t chunk_bytes_wanted = 4 * MiB;

// Of seeds or the last checkpoints, and of releases.
std::uint64_t resident_bytes(const Job& job) { return job.particle_bytes() + sizeof(Step); }
std::uint64_t checkpoint_bytes(const Job& job) { return sizeof(field::Vec) + job.physics.state_bytes; }

// Particles are never spread evenly, so a node has room for twice as many as it is home to.
std::uint64_t waiting_bytes(const Job& job) { return 2 * job.particle_bytes(); }
// Of the memory for one trajectory. A quarter is left too, since homes are not spread evenly either.
std::uint64_t homes_share_of(const Job& job, std::uint64_t bytes) {
  return bytes - std::min(bytes, std::max(bytes / 4, waiting_bytes(job)));
}

std::uint64_t leg_bytes(const Job& job, std::uint64_t leg_steps) {
  const std::uint64_t every = job.timeline.record_every;
  const std::uint64_t rows = leg_steps / every + (leg_steps % every == 0   ? 1
                                                  : every % leg_steps == 0 ? 2
                                                                           : 3);
  return rows * job.record_bytes() + checkpoint_bytes(job) + sizeof(Step) + sizeof(Ending);
}

// Nodes that cannot hold a member's window load each brick many times. With fewer members at once they can.
std::uint32_t choose_teams(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t room = cluster.nodes * cluster.field_memory_bytes / job.field.snapshot_bytes();
  const bool is_tight = room < snapshots_read * job.field.members && fills_a_wide_box(job);
  const std::uint64_t snapshots = job.field.flow != field::Flow::files ? snapshots_generated
                                  : is_tight                           ? snapshots_read_in_turns
                                                                       : snapshots_read;
  return std::clamp<std::uint64_t>(room / snapshots, 1, job.field.members);
}

// A bound, for one trajectory. A chunk also holds the steps of its records.
std::uint64_t stored_bytes(const Job& job, std::uint64_t leg_steps) {
  const std::uint64_t records = leg_steps / job.timeline.record_every + 3;
  return records * (job.record_bytes() + 4) + job.particle_bytes() + 16;
}

Step choose_leg_steps(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t steps = job.timeline.steps, every = job.timeline.record_every;
  const std::uint64_t per_node = divide_up(job.trajectories_at_once(), cluster.nodes);
  const double run_s = std::max(step_s, record_s / static_cast<double>(every)) *
                       static_cast<double>(job.trajectories_at_once()) * steps / cluster.threads;
  const auto legs_within = [&](std::uint64_t bytes, std::uint64_t more) {
    return std::min(
        {bytes / (per_node * checkpoint_bytes(job)), legs_wanted, divide_up(steps, leg_steps_min) + more});
  };
  const std::uint64_t legs =
      std::max({legs_min, legs_within(checkpoints_bytes_unfelt, 0),
                legs_within(checkpoints_bytes_unfelt / 4, 3), static_cast<std::uint64_t>(run_s / leg_s_max)});
  const std::uint64_t outweighed = std::min<std::uint64_t>(
      1 + steps / every * job.record_bytes() / (record_bytes_per_checkpoint_byte * checkpoint_bytes(job)),
      run_s / leg_s_min);
  // Where records are many the last leg is half as long, since nothing is stepped while it is stored.
  std::uint64_t leg = outweighed >= legs ? divide_up(2 * steps, 2 * outweighed - 1) : divide_up(steps, legs);
  if (leg < every) return leg;

  // Shards that do not fit in memory wait, and load the field again. Shorter legs hold fewer records.
  const std::uint64_t room =
      std::max(homes_share_of(job, cluster.particle_memory_bytes / per_node), home_bytes_min);
  const auto fits = [&](std::uint64_t records) {
    const std::uint64_t bytes = leg_bytes(job, records * every);
    return stored_bytes(job, records * every) <= chunk_bytes_wanted / 16 &&
           (resident_bytes(job) + open_legs_min * bytes <= room ||
            records * job.record_bytes() <= checkpoint_bytes(job));
  };
  std::uint64_t records = divide_up(leg, every);
  while (records > 1 && !fits(records)) records -= divide_up(records, 16);
  return records * every;
}

std::uint64_t rows_that_fit(const Job& job) {
  if (!job.seeding.listed) return std::numeric_limits<std::uint32_t>::max();
  return std::max<std::uint64_t>(shard_rows_bytes_max / seed_row_bytes(job), 1);
}

// A few shards for each node, so that those of a lost node go to several others. Each node gets as many.
std::uint32_t choose_shard_size(const Job& job, const ClusterShape& cluster) {
  constexpr std::uint64_t shards_per_node = 4, shard_size_min = 256;
  const std::uint64_t count = job.seeding.count, nodes = divide_up(cluster.nodes, job.teams());
  const std::uint64_t fits = std::clamp<std::uint64_t>(
      chunk_bytes_wanted / stored_bytes(job, job.plan.leg_steps), 1, rows_that_fit(job));
  const std::uint64_t per_node = divide_up(count, nodes);
  const std::uint64_t shards = std::max(
      std::clamp<std::uint64_t>(per_node / shard_size_min, 1, shards_per_node), divide_up(per_node, fits));
  return std::min(std::max<std::uint64_t>(divide_up(per_node, shards), 64), fits);
}

std::uint64_t cells_in_a_leg_max(const Job& job) {
  const std::uint64_t leg = job.plan.leg_steps;
  std::uint64_t cells = 0;
  for (const Grid& grid : job.grids) {
    const std::uint64_t bins = grid.every % leg == 0
                                   ? 1
                                   : std::min(divide_up(leg, grid.every) + 1,
                                              divide_up(std::uint64_t{job.timeline.steps}, grid.every));
    // Samples overlap, so one step may add to many.
    cells += (grid.samples ? grid.cells() : std::min(grid.cells() * bins, job.seeding.count * leg)) *
             (grid.air_sum == Grid::AirSum::none ? 1 : 2);
  }
  return cells;
}

// Enough for all the cells that a leg could reach, as far as the nodes have room. Most grids are far from
// full, so one that would not fit if it were is tried all the same. Too few parts fail the job, so the room
// must not depend on which nodes happen to be there.
std::uint32_t choose_sum_parts(const Job& job, const ClusterShape& cluster) {
  constexpr std::uint64_t part_bytes = 32 * MiB, parts_min = 4, parts_max = 1024, part_cells_min = 10'000;
  const std::uint64_t cells = cells_in_a_leg_max(job);
  const std::uint64_t room =
      std::max(cluster.nodes * cluster.particle_memory_bytes, cluster.all_particle_memory_bytes) /
      job.teams() / part_bytes;
  // Every node sends sums to every part, so a few homes would be swamped by a hundred nodes.
  const std::uint64_t one_each = std::min<std::uint64_t>(cluster.nodes / job.teams(), cells / part_cells_min);
  return std::min(std::max(divide_up(cells, cells_per_sum_part), one_each),
                  std::clamp(room, parts_min, parts_max));
}

// A fault spoils the sums of every leg that even one particle has reached. So few legs are open, unless they
// are too short to outlast the news that one has closed.
std::uint32_t choose_sum_legs(const Job& job, const ClusterShape& cluster) {
  const double leg_s =
      step_s * static_cast<double>(job.trajectories_at_once()) * job.plan.leg_steps / cluster.threads;
  return open_legs_min + static_cast<std::uint32_t>(std::min(std::ceil(leg_s_min / leg_s), 100.0));
}

// No leg's sums close until every shard is through it. So shards that must take turns for lack of memory go
// in rounds, of no more legs than a ledger::SumHome holds open, though parts are uneven.
std::uint32_t choose_round_legs(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t per_node =
      divide_up(std::uint64_t{job.shards_at_once()}, cluster.nodes) * job.plan.shard_size;
  if (job.grids.empty() || job.shards_at_once() <= cluster.nodes ||
      open_legs_within(job, cluster.particle_memory_bytes / per_node) >= open_legs_min)
    return 0;
  const std::uint64_t cells = cells_in_a_leg_max(job) / job.plan.sum_parts + 1;
  return std::max<std::uint64_t>(cells_per_sum_part * 3 / 2 / cells, 2 * (open_legs_min + 1UL));
}

// Each leg of a recount has its own copy of every particle.
std::uint32_t choose_recount_legs(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t per_node = divide_up(job.trajectories_at_once(), cluster.nodes) * job.particle_bytes();
  return std::clamp<std::uint64_t>(cluster.particle_memory_bytes / 8 / per_node, 1, Recount::legs_max);
}

std::uint32_t choose_recount_shards(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t shard_bytes = job.plan.shard_size * (job.particle_bytes() + seed_row_bytes(job));
  return std::clamp<std::uint64_t>(cluster.particle_memory_bytes / 8 / shard_bytes, 1, 1024);
}

// Every node keeps a few bytes for each brick, and the kernels count within one in 32 bits.
Result<> check_bricks(const Job& job) {
  constexpr std::uint64_t bricks_max = 1 << 25, brick_bytes_max = 256 * MiB;
  std::uint64_t count = 1;
  for (int axis = 0; axis < 3; ++axis)
    count *= divide_up(std::max(job.field.axes[axis].cells(), 1), job.plan.bricks.cells[axis]);
  if (count > bricks_max)
    return bad_input(
        fmt::format("tuning.brick: the field would have over {} bricks; give larger ones, or the nodes more "
                    "--field-memory",
                    bricks_max));
  if (field::Bricks(job.field, job.plan.bricks).floats_max() * sizeof(float) > brick_bytes_max)
    return bad_input(fmt::format("tuning.brick and tuning.halo make bricks of over {} MiB; lower either",
                                 brick_bytes_max / MiB));
  return {};
}

// While it is read it takes twice as much, but no wind is held yet.
Result<> check_mesh(const Job& job, const ClusterShape& cluster) {
  if (2 * mesh_bytes(job) <= cluster.field_memory_bytes) return {};
  return bad_input(
      fmt::format("every node must hold the whole mesh ({}), which needs a --field-memory of {}MiB; "
                  "give the nodes that, or use fewer nodes with more --threads",
                  job.field.mesh->origin, divide_up(2 * mesh_bytes(job), MiB)));
}

}  // namespace

std::uint64_t mesh_bytes(const Job& job) {
  constexpr std::uint64_t point_bytes = 32, unfelt_bytes = 16 * MiB;
  if (!job.field.mesh) return 0;
  const std::uint64_t bytes = point_bytes * job.field.axes[0].points.size() * job.field.axes[1].points.size();
  return bytes - std::min(bytes, unfelt_bytes);
}

std::uint64_t leg_bytes(const Job& job) { return leg_bytes(job, job.plan.leg_steps); }

std::uint64_t seed_row_bytes(const Job& job) {
  return job.seeding.listed ? sizeof(Seed) + job.seeding.columns.size() * sizeof(double) : 0;
}

std::uint64_t trajectory_bytes_min(const Job& job) {
  return resident_bytes(job) + open_legs_min * leg_bytes(job) + waiting_bytes(job);
}

std::uint64_t open_legs_within(const Job& job, std::uint64_t bytes) {
  const std::uint64_t share = homes_share_of(job, bytes);
  return (share - std::min(share, resident_bytes(job))) / leg_bytes(job);
}

Result<> complete_plan(Job& job, const ClusterShape& cluster) {
  Plan& plan = job.plan;
  if (plan.teams == 0) plan.teams = choose_teams(job, cluster);
  plan.packs_slices = true;
  plan.bricks = choose_bricks(job, cluster);
  if (plan.leg_steps == 0) plan.leg_steps = choose_leg_steps(job, cluster);
  plan.leg_steps = std::min(plan.leg_steps, std::max<Step>(job.timeline.steps, 1));
  const bool has_too_many_legs = job.legs() > legs_max;
  if (has_too_many_legs) plan.leg_steps = divide_up(std::uint64_t{job.timeline.steps}, legs_max);
  if (plan.shard_size == 0 || has_too_many_legs) plan.shard_size = choose_shard_size(job, cluster);
  plan.shard_size = std::min<std::uint64_t>({plan.shard_size, job.seeding.count, rows_that_fit(job)});
  if (plan.sum_parts == 0 || job.grids.empty()) plan.sum_parts = choose_sum_parts(job, cluster);
  plan.sum_legs = choose_sum_legs(job, cluster);
  plan.round_legs = choose_round_legs(job, cluster);
  plan.recount_legs = choose_recount_legs(job, cluster);
  plan.recount_shards = choose_recount_shards(job, cluster);

  if (job.particle_bytes() > 256 * KiB || job.record_bytes() > 256 * KiB)
    return bad_input("physics.source: the State or a record is over 256 KiB; make it smaller");
  if (plan.shard_size * stored_bytes(job, plan.leg_steps) + 4 * KiB > chunk_bytes_max)
    return bad_input(
        fmt::format("tuning.shard_size and tuning.leg_steps make chunks of over {} MiB; lower either",
                    chunk_bytes_max / MiB));
  if ((divide_up(job.seeding.count, plan.shard_size) + plan.sum_parts) * job.field.members > shards_max)
    return bad_input(fmt::format(
        "particles.count: the job would have over {} shards; raise tuning.shard_size, or split it",
        shards_max));
  if (job.seeding.count > std::numeric_limits<std::uint32_t>::max())
    return bad_input("particles.count: a member may have 4,294,967,295 particles at most; split the job");
  TW_TRY(check_bricks(job));
  TW_TRY(check_mesh(job, cluster));
  plan.grid = grid_of(job, cluster);
  return {};
}

}  // namespace tidewright::job
