#include "supply/referrer.hpp"

#include <algorithm>

namespace tidewright::supply {
namespace {

constexpr double tiles_when_hot = 1.25, halos_when_hot = 1.5;  // whichever is more
constexpr double scorching_over_hot = 4;
constexpr std::int64_t heat_outlasts = 2;    // snapshots, behind the oldest that the asker needs
constexpr std::int64_t scorching_reach = 8;  // snapshots: as far as a crowd reads ahead
constexpr std::size_t series_max = 1 << 16, tiles_max = 1 << 12;

}  // namespace

Referrer::Referrer(const job::Job& job) : job_(job), readers_(job) {
  double own = static_cast<double>(job.field.variables.size()), with_halos = own;
  for (int axis = 0; axis < 3; ++axis) {
    const std::int32_t points = std::max<std::int32_t>(job.field.axes[axis].points.size(), 1);
    const std::int32_t side = job.plan.grid.tile[axis];
    own *= std::min(side, points);
    with_halos *= std::min(side + 2 * job.plan.bricks.halo[axis] + 1, points);
  }
  hot_points_ = std::max(tiles_when_hot * own, halos_when_hot * (with_halos - own));
}

Referrer::Series& Referrer::series_of(field::SlabKey slab) {
  if (series_.size() >= series_max || tiles_.size() >= tiles_max) {
    series_.clear();
    tiles_.clear();
  }
  const auto [entry, is_new] = series_.try_emplace({slab.member, slab.variable, slab.slab});
  if (!is_new) return entry->second;
  const field::Slabs slabs(job_.field, slab);
  const field::Layout& layout = slabs.layout();
  // A piece of several slabs might be decoded both here and there.
  const bool is_piece = layout.piece_slabs == field::Index{1, 1, 1} && layout.slab_snapshots == 1;
  if (const std::optional<job::TileKey> tile = readers_.tile_of(slabs); tile && is_piece)
    entry->second = {&tiles_[{slab.member, *tile}], order_of(slab.snapshot)};
  return entry->second;
}

void Referrer::count(Tile& tile, const Demand& demand) const {
  const Order order = order_of(demand.slab.snapshot);
  auto& [counted, points] = tile.points_for_others[demand.slab.snapshot % snapshots_remembered];
  if (std::exchange(counted, order) != order) points = 0;
  points += static_cast<double>(demand.points);
  if (points > hot_points_) tile.hot_at = std::max(tile.hot_at, order);
  if (points > scorching_over_hot * hot_points_) tile.scorching_at = std::max(tile.scorching_at, order);
}

bool Referrer::refers(const Demand& demand) {
  const Order order = order_of(demand.slab.snapshot);
  Series& series = series_of(demand.slab);
  if (series.tile == nullptr || order <= series.furthest - snapshots_remembered) return false;
  Tile& tile = *series.tile;
  if (!demand.is_own) count(tile, demand);
  if (const Order ahead = order - series.furthest; ahead > 0) {
    for (std::uint64_t* bits : {&series.asked, &series.referred})
      *bits = ahead < snapshots_remembered ? *bits << ahead : 0;
    series.furthest = order;
  }
  const std::uint64_t bit = std::uint64_t{1} << (series.furthest - order);
  const bool is_first = (std::exchange(series.asked, series.asked | bit) & bit) == 0;
  if (is_first && !demand.is_here && tile.hot_at + heat_outlasts >= order_of(demand.oldest))
    series.referred |= bit;
  if ((series.referred & bit) != 0) return true;
  // Nodes with little work run far ahead, and have the owner read such slabs before the crowd has come.
  return !demand.is_own && std::abs(order - tile.scorching_at) <= scorching_reach;
}

}  // namespace tidewright::supply
