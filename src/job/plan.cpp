#include "job/plan.hpp"

#include <fmt/format.h>

#include <cmath>

#include "base/arithmetic.hpp"
#include "job/windows.hpp"

namespace tidewright::job {
namespace {

// Larger bricks have less halo and fewer visits, but beyond this they miss the processor's cache too often.
constexpr std::uint64_t brick_cells_max = 64 * 32 * 32;
// Below this, halos and hops cost more than finer balance gains.
constexpr std::uint64_t brick_cells_min = 16 * 16 * 16;
constexpr std::uint64_t bricks_per_node = 8;
// Unless that leaves some of this many nodes with no brick: replicas spread a single one over only a few.
constexpr std::uint64_t bricks_min = 32;
constexpr std::uint64_t bricks_to_share = 24;  // so that a member can be split finely between two nodes

// The least that a team's field memory should hold. With files, part of it is the readers'.
constexpr std::uint64_t team_snapshots_generated = 4, team_snapshots_read = 8;

// Fewer nodes than this gain little by fewer peers, and cannot make up for a slow one among them.
constexpr std::uint32_t crew_size_min = 25;
constexpr double snapshots_held = 8;        // two windows, with their halos and replicas
constexpr double loading_share_max = 0.02;  // for each copy; halos and replicas then triple it
constexpr double step_ns = 50, generate_byte_ns = 0.3, fetch_byte_ns = 2;

// A leg is about half a second of a thread's work: what a failure makes us repeat.
constexpr double leg_steps_per_thread = 16e6;
constexpr std::uint64_t leg_bytes_per_node = 6 * MiB;
constexpr std::uint64_t chunk_bytes_wanted = 2 * MiB;

field::BrickShape with_halo(const Job& job, field::Index cells) {
  field::BrickShape shape{cells, job.plan.bricks.halo};
  for (int axis = 0; axis < 3; ++axis) {
    if (shape.halo[axis] > 0 || job.field.axes[axis].cells() == 0) continue;
    const double reach = std::ceil(job.field.speed_max[axis] * std::abs(job.timeline.dt));
    shape.halo[axis] = static_cast<std::int32_t>(std::clamp<double>(reach, 1, std::max(cells[axis] / 4, 1)));
  }
  return shape;
}

// A team that cannot hold its member's window loads each brick many times. Fewer and larger teams can, and
// then take the members in waves. The last wave should leave few of them idle.
std::uint32_t choose_teams(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t snapshots =
      job.field.flow == field::Flow::files ? team_snapshots_read : team_snapshots_generated;
  const std::uint64_t members = job.field.members;
  std::uint64_t teams = std::clamp<std::uint64_t>(
      cluster.nodes * cluster.field_memory_bytes / snapshots / job.field.snapshot_bytes(), 1, members);
  while (100 * divide_up(members, teams) * teams > 115 * members) --teams;
  return divide_up(members, divide_up(members, teams));
}

// A crew is as small as the field allows: it must hold the field, and load it in a small part of its time.
std::uint32_t choose_crew_size(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t team = divide_up(cluster.nodes, job.teams());
  const auto snapshot_bytes = static_cast<double>(job.field.snapshot_bytes());
  const double to_hold = snapshots_held * snapshot_bytes / static_cast<double>(cluster.field_memory_bytes);
  const double loading_ns = snapshot_bytes * static_cast<double>(Windows(job).count() + 1) *
                            (job.field.flow == field::Flow::files ? fetch_byte_ns : generate_byte_ns);
  const double stepping_ns = step_ns * static_cast<double>(job.seeding.count) * job.timeline.steps;
  const double copies_max = std::max(loading_share_max * stepping_ns / loading_ns, 1.0);
  return static_cast<std::uint32_t>(
      std::clamp<double>(std::max(to_hold, static_cast<double>(team) / copies_max), crew_size_min, 1e6));
}

// Halves the longest side until bricks fit the cache, the field memory and the number of nodes.
field::BrickShape choose_bricks(const Job& job, const ClusterShape& cluster) {
  field::Index cells = job.plan.bricks.cells;
  const bool given = cells[0] > 0, whole_columns = job.field.vertical.is_hybrid();
  if (whole_columns) cells[2] = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const std::int32_t whole = std::max(job.field.axes[axis].cells(), 1);
    cells[axis] = cells[axis] > 0 ? std::min(cells[axis], whole) : whole;
  }
  const std::uint64_t team = divide_up(cluster.nodes, job.teams());
  const std::uint64_t crew = team / std::max<std::uint64_t>(team / job.plan.crew_size, 1);
  const std::uint64_t bricks_wanted = std::max(bricks_per_node * crew, job.teams() > 1 ? bricks_to_share : 0);
  const std::uint64_t bricks_in_memory = 24 + 4 * divide_up(cluster.threads, cluster.nodes);
  while (!given) {
    const std::uint64_t volume = std::uint64_t{1} * cells[0] * cells[1] * cells[2];
    if (volume <= 4 * 4 * 4 || (whole_columns && cells[0] * cells[1] <= 4 * 4)) break;
    if (volume <= brick_cells_max) {
      const field::Bricks bricks(job.field, with_halo(job, cells));
      const bool fits = bricks.floats_max() * sizeof(float) * bricks_in_memory <= cluster.field_memory_bytes;
      const std::uint64_t wanted = volume > brick_cells_min ? bricks_wanted : std::min(crew, bricks_min);
      if (fits && bricks.count() >= wanted) break;
    }
    // Of equal sides the last, so that rows along x stay long.
    std::int32_t& longest = *std::max_element(cells.rbegin() + (whole_columns ? 1 : 0), cells.rend());
    longest = (longest + 1) / 2;
  }
  return with_halo(job, cells);
}

// An upper bound, for one trajectory.
std::uint64_t leg_bytes(const Job& job, std::uint64_t leg_steps) {
  const std::uint64_t records = leg_steps / job.timeline.record_every + 3;
  return records * (job.record_bytes() + 4) + job.particle_bytes() + 16;
}

Step choose_leg_steps(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t steps = job.timeline.steps, every = job.timeline.record_every;
  const double by_time =
      leg_steps_per_thread * cluster.threads / static_cast<double>(job.trajectories_at_once());
  // Enough legs for prefixes to be worth reading, but not so many that going home is the main cost.
  // Going home takes a message on every link, so it is done less often where few particles share each.
  const std::uint64_t legs_wanted =
      cluster.nodes > 128 && job.trajectories_at_once() < 2048ULL * cluster.nodes ? 6 : 16;
  std::uint64_t leg = std::min<double>(by_time, divide_up(steps, legs_wanted));
  leg = std::max(leg, std::min<std::uint64_t>(200, divide_up(steps, 4)));

  const std::uint64_t per_node =
      std::min<std::uint64_t>(divide_up(job.trajectories_at_once(), cluster.nodes), 1 << 15);
  const std::uint64_t bytes = std::min(leg_bytes_per_node / per_node, chunk_bytes_wanted / 16);
  leg = std::min(leg, std::max<std::uint64_t>(bytes / (job.record_bytes() + 4), 4) * every);
  return std::max<std::uint64_t>(leg >= every ? leg / every * every : leg, 1);
}

// A few shards for each node, so that those of a lost node go to several others.
std::uint32_t choose_shard_size(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t shards = cluster.nodes * (cluster.nodes <= 128 ? 4 : 1);
  std::uint64_t even = divide_up(job.seeding.count, std::max<std::uint64_t>(shards / job.teams(), 1));
  const std::uint64_t fits = chunk_bytes_wanted / leg_bytes(job, job.plan.leg_steps);
  // With so few, one shard more would double a home's work, so each gets the same number.
  if (cluster.nodes > 128 && fits > 0) even = divide_up(even, divide_up(even, fits));
  return std::max<std::uint64_t>(std::min(std::max<std::uint64_t>(even, 64), fits), 1);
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

}  // namespace

Result<> complete_plan(Job& job, const ClusterShape& cluster) {
  if (!job.grids.empty())
    return bad_input(
        "grid: a cluster cannot make grids yet; use `tidewright reference JOB --grid NAME -o OUT`");
  Plan& plan = job.plan;
  if (plan.teams == 0) plan.teams = choose_teams(job, cluster);
  if (plan.crew_size == 0) plan.crew_size = choose_crew_size(job, cluster);
  plan.bricks = choose_bricks(job, cluster);
  if (plan.leg_steps == 0) plan.leg_steps = choose_leg_steps(job, cluster);
  plan.leg_steps = std::min(plan.leg_steps, std::max<Step>(job.timeline.steps, 1));
  if (plan.shard_size == 0) plan.shard_size = choose_shard_size(job, cluster);
  plan.shard_size = std::min<std::uint64_t>(plan.shard_size, job.seeding.count);

  if (job.particle_bytes() > 256 * KiB || job.record_bytes() > 256 * KiB)
    return bad_input("physics.source: the State or a record is over 256 KiB; make it smaller");
  if (plan.shard_size * leg_bytes(job, plan.leg_steps) + 4 * KiB > chunk_bytes_max)
    return bad_input(
        fmt::format("tuning.shard_size and tuning.leg_steps make chunks of over {} MiB; lower either",
                    chunk_bytes_max / MiB));
  if (divide_up(job.seeding.count, plan.shard_size) * job.field.members > shards_max)
    return bad_input(fmt::format(
        "particles.count: the job would have over {} shards; raise tuning.shard_size, or split it",
        shards_max));
  return check_bricks(job);
}

}  // namespace tidewright::job
