#include "job/bricks.hpp"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.hpp"
#include "field/rings/ring_parts.hpp"
#include "job/first_spans.hpp"

namespace tidewright::job {
namespace {

// Larger bricks have less halo and fewer visits, but beyond this they miss the processor's cache too often.
constexpr std::uint64_t brick_cells_max = 64 * 32 * 32;
// Below this, halos and hops cost more than finer balance gains.
constexpr std::uint64_t brick_cells_min = 16 * 16 * 16;
// Files are read by rows, so a long brick costs no more reading. A thin one spares the rows and levels
// that no particle is in.
constexpr std::int32_t read_brick_cells = 128 * 16 * 6, column_rows = 8;
constexpr std::int32_t read_rows = field::read_brick_rows, read_levels = field::read_brick_levels_max;
constexpr std::int32_t read_side_min = 16;  // along x
constexpr std::int32_t crowd_brick_length_max = 64;
constexpr double crowded_particles_per_cell = 1.0 / 16;  // over the whole field
constexpr std::uint64_t shedding_nodes_min = 4;
constexpr std::uint64_t bricks_per_node = 8;
constexpr std::uint64_t bricks_to_share = 24;  // so that a member can be split finely between two nodes
// More tiles spread a plume's reading, and fewer send less halo.
constexpr std::uint64_t tiles_per_node_max = 8;
constexpr std::int64_t tile_rows_by_levels_max = 64 * 24;
constexpr double fetching_s = 0.4, generating_s = 0.05;

std::int32_t cells_along(const Job& job, int axis) { return std::max(job.field.axes[axis].cells(), 1); }

std::int32_t equal_parts(std::int32_t whole, std::int32_t most) {
  return divide_up(whole, divide_up(whole, most));
}

double reach_along(const Job& job, int axis) {
  return std::ceil(job.field.speed_max[axis] * std::abs(job.timeline.dt));
}

field::BrickShape with_halo(const Job& job, field::Index cells) {
  field::BrickShape shape{cells, job.plan.bricks.halo};
  for (int axis = 0; axis < 3; ++axis) {
    if (shape.halo[axis] > 0 || job.field.axes[axis].cells() == 0) continue;
    shape.halo[axis] = static_cast<std::int32_t>(
        std::clamp<double>(reach_along(job, axis), 1, std::max(cells[axis] / 4, 1)));
  }
  return shape;
}

// The points that are decoded together.
field::Index piece_of(const Job& job) {
  const field::PieceSizes layout = field::sizes_on_grid(job.field, field::Slabs(job.field, {}).layout());
  field::Index piece{};
  for (int axis = 0; axis < 3; ++axis)
    piece[axis] = static_cast<std::int32_t>(std::min<std::int64_t>(
        std::int64_t{layout.slab[axis]} * layout.piece_slabs[axis], cells_along(job, axis)));
  return piece;
}

// It depends on the files alone, so all jobs on them have the same tiles.
field::Index usual_read_brick(const Job& job) {
  const bool whole_columns = job.field.vertical.needs_whole_columns();
  const std::int32_t levels =
      whole_columns ? cells_along(job, 2) : equal_parts(cells_along(job, 2), read_levels);
  const std::int32_t rows = whole_columns ? column_rows : levels > 2 ? read_rows : 2 * read_rows;
  const std::int32_t length =
      std::max(std::min(read_brick_cells / rows / levels, piece_of(job)[0]), read_side_min);
  return {equal_parts(cells_along(job, 0), length), std::min(rows, cells_along(job, 1)), levels};
}

field::Index choose_tile(const Job& job, const ClusterShape& cluster) {
  const std::uint64_t nodes = FirstSpans(job.teams(), cluster.nodes).tiled_nodes();
  const auto count_of = [&](field::Index tile) {
    std::uint64_t count = 1;
    for (int axis = 0; axis < 3; ++axis) count *= divide_up(cells_along(job, axis), tile[axis]);
    return count;
  };
  // An owner reads whole pieces, unless those are too few to go round, or are whole levels, which differ much
  // in their particles. Then it gets their rows from readers.
  field::Index tile = usual_read_brick(job), of_pieces = tile;
  for (int axis = 0; axis < 3; ++axis)
    while (4 * of_pieces[axis] < (axis == 0 ? 4 : 3) * piece_of(job)[axis]) of_pieces[axis] += tile[axis];
  tile[0] = of_pieces[0];
  if (count_of(of_pieces) >= nodes && piece_of(job)[1] < cells_along(job, 1)) tile = of_pieces;
  const auto is_small = [&] {
    return count_of(tile) > tiles_per_node_max * nodes ||
           (count_of(tile) > 2 * nodes && 8 * std::int64_t{tile[1]} * tile[2] <= tile_rows_by_levels_max / 2);
  };
  while (is_small()) {
    const auto side = [&](int axis) {
      return tile[axis] >= cells_along(job, axis) ? INFINITY : tile[axis] * (axis == 2 ? 2.0 : 1.0);
    };
    tile[std::ranges::min({2, 1, 0}, {}, side)] *= 2;
  }
  return tile;
}

// Crowds are shed to nodes that fetch whole bricks, and one brick may go to many. Shorter ones send less that
// nobody samples. But where particles are sparse they would only add visits and requests.
bool sheds_crowds(const Job& job, const ClusterShape& cluster) {
  const double cells = 1.0 * cells_along(job, 0) * cells_along(job, 1) * cells_along(job, 2);
  return !fills_a_wide_box(job) && cluster.nodes >= shedding_nodes_min &&
         static_cast<double>(job.seeding.count) >= crowded_particles_per_cell * cells;
}

field::Index largest_brick(const Job& job, const ClusterShape& cluster) {
  field::Index cells{cells_along(job, 0), cells_along(job, 1), cells_along(job, 2)};
  if (job.field.flow != field::Flow::files) return cells;
  field::Index usual = usual_read_brick(job);
  // If nearly all the wind is needed anyway, thin bricks would only add halos and visits.
  const field::Index tile = choose_tile(job, cluster);
  for (const int axis : {2, 1})
    if (fills_a_wide_box(job) && tile[axis] % (2 * usual[axis]) == 0) usual[axis] *= 2;
  if (usual[2] > 2 && usual[0] > crowd_brick_length_max && sheds_crowds(job, cluster))
    usual[0] = equal_parts(cells[0], crowd_brick_length_max);
  for (int axis = 0; axis < 3; ++axis) {
    // Long steps need a wide halo.
    while (usual[axis] < std::min<double>(4 * reach_along(job, axis), read_rows)) usual[axis] *= 2;
    cells[axis] = std::min(cells[axis], usual[axis]);
  }
  return cells;
}

}  // namespace

bool fills_a_wide_box(const Job& job) {
  return job.seeding.filled_cells && 2 * (*job.seeding.filled_cells)[0] >= job.field.axes[0].cells();
}

// Halves the longest side until bricks fit the cache, the field memory and the number of nodes.
field::BrickShape choose_bricks(const Job& job, const ClusterShape& cluster) {
  field::Index cells = job.plan.bricks.cells;
  const bool given = cells[0] > 0, whole_columns = job.field.vertical.needs_whole_columns();
  if (whole_columns) cells[2] = 0;
  const field::Index largest = largest_brick(job, cluster);
  for (int axis = 0; axis < 3; ++axis) {
    const std::int32_t whole = cells_along(job, axis);
    cells[axis] = cells[axis] > 0 ? std::min(cells[axis], whole) : given ? whole : largest[axis];
  }
  const std::uint64_t bricks_wanted = std::max<std::uint64_t>(
      bricks_per_node * divide_up(cluster.nodes, job.teams()), job.teams() > 1 ? bricks_to_share : 0);
  const std::uint64_t bricks_in_memory = 24 + 4 * divide_up(cluster.threads, cluster.nodes);
  const bool spares_hops = job.field.flow != field::Flow::files && has_dear_hops(cluster.nodes);
  const std::uint64_t cells_min = (spares_hops ? 2 : 1) * brick_cells_min;
  while (!given) {
    const std::uint64_t volume = std::uint64_t{1} * cells[0] * cells[1] * cells[2];
    if (volume <= 4 * 4 * 4 || (whole_columns && cells[0] * cells[1] <= 4 * 4)) break;
    if (volume <= brick_cells_max) {
      const field::Bricks bricks(job.field, with_halo(job, cells));
      const bool fits = bricks.floats_max() * sizeof(float) * bricks_in_memory <= cluster.field_memory_bytes;
      if (fits && (bricks.count() >= bricks_wanted || volume <= cells_min)) break;
    }
    // Of equal sides the last, so that rows along x stay long.
    std::int32_t& across = whole_columns || cells[1] > cells[2] ? cells[1] : cells[2];
    std::int32_t& longest = cells[0] > across ? cells[0] : across;
    longest = (longest + 1) / 2;
  }
  return with_halo(job, cells);
}

BrickGrid grid_of(const Job& job, const ClusterShape& cluster) {
  const field::Bricks bricks(job.field, job.plan.bricks);
  // Physics moves particles too, in ways that the wind does not show.
  const double speed_min = std::max(std::ranges::max(job.field.speed_max) / 8, 1e-30);
  BrickGrid grid;
  for (int axis = 0; axis < 3; ++axis) {
    grid.counts[axis] = bricks.counts()[axis];
    grid.crossing[axis] = bricks.shape().cells[axis] / std::max(job.field.speed_max[axis], speed_min);
  }
  grid.settling_s = job.field.flow == field::Flow::files ? fetching_s : generating_s;
  if (job.field.flow == field::Flow::files)
    grid.tile = job.plan.grid.has_owners() ? job.plan.grid.tile : choose_tile(job, cluster);
  return grid;
}

}  // namespace tidewright::job
