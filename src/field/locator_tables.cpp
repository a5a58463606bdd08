// What a Locator works out once.
#include <algorithm>

#include "base/result.hpp"
#include "field/locator.hpp"
#include "field/maths.hpp"

namespace tidewright::field {
namespace {

constexpr double bins_per_cell = 16, bins_max = 1 << 22;

}  // namespace

const Locator& Locator::of(const Description& field) {
  Mesh::Cache& cache = *field.mesh->cache;
  std::call_once(cache.once, [&] { cache.locator = std::make_shared<Locator>(field); });
  return *cache.locator;
}

Locator::Locator(const Description& field)
    : radius_(field.radius),
      periodic_(field.axes[0].period > 0),
      cells_{field.axes[0].cells(), field.axes[1].cells()} {
  const std::size_t columns = field.axes[0].points.size();
  const std::vector<MeshPoint> given = field.mesh->points(columns);
  TW_CHECK(given.size() == columns * field.axes[1].points.size());
  std::vector<MeshPoint> points;
  for (std::int32_t j = 0; j <= cells_[1]; ++j)
    for (std::int32_t i = 0; i <= cells_[0]; ++i) {
      const MeshPoint& point = points.emplace_back(given[j * columns + i % columns]);
      points_.push_back({point.x, point.y});
      in_space_.push_back(in_space(points_.back()));
    }
  find_usable_cells();
  measure_faces(points);
  find_extent();
  fill_bins();
  bound_blocks();
}

// Models leave twisted cells on land, round the poles of their grids. They would overlap true ones.
void Locator::find_usable_cells() {
  std::vector<std::int8_t> turns(points_.size());
  std::int64_t balance = 0;
  for (std::int32_t j = 0; j < cells_[1]; ++j)
    for (std::int32_t i = 0; i < cells_[0]; ++i) {
      const auto [a, b, c, d] = shape_of(i, j);
      const std::array areas = {cross(b - a, c - a), cross(b - a, d - b), cross(d - c, c - a),
                                cross(d - c, d - b)};
      const double sum = areas[0] + areas[1] + areas[2] + areas[3];
      const bool is_convex = std::ranges::all_of(areas, [&](double area) { return area / sum >= -1e-6; });
      turns[index_of(i, j)] = static_cast<std::int8_t>(!is_convex || sum == 0 ? 0 : sum > 0 ? 1 : -1);
      balance += turns[index_of(i, j)];
    }
  handedness_ = balance >= 0 ? 1 : -1;
  for (const std::int8_t turn : turns) usable_.push_back(turn == handedness_ ? 1 : 0);
  usable_cells_ = std::ranges::count(usable_, 1);
}

void Locator::measure_faces(const std::vector<MeshPoint>& points) {
  const auto width = [&](std::size_t from, std::size_t to) {
    const Pair apart = points_[to] - points_[from];
    if (radius_ == 0) return maths::hypot(apart[0], apart[1]);
    const double latitude = points_[from][1] + apart[1] / 2;
    if (is_polar(latitude)) return radius_ * distance(in_space_[from], in_space_[to]);
    return radius_ * maths::degree *
           maths::hypot(within_half_a_turn(apart[0]) * maths::cos(latitude * maths::degree), apart[1]);
  };
  for (std::int32_t j = 0; j <= cells_[1]; ++j)
    for (std::int32_t i = 0; i <= cells_[0]; ++i) {
      const std::size_t at = index_of(i, j);
      const double west = j < cells_[1] ? width(at, index_of(i, j + 1)) : 0;
      const double south = i < cells_[0] ? width(at, at + 1) : 0;
      widths_.push_back({points[at].u_closed ? 0 : static_cast<float>(west),
                         points[at].v_closed ? 0 : static_cast<float>(south)});
      if (!usable_[at]) continue;
      usual_widths_[0] += south / static_cast<double>(usable_cells_);
      usual_widths_[1] += west / static_cast<double>(usable_cells_);
    }
}

// Longitudes are counted from -180 or from 0, whichever gives the narrower extent.
void Locator::find_extent() {
  Bounds bounds;
  for (std::int32_t j = 0; j < cells_[1]; ++j)
    for (std::int32_t i = 0; i < cells_[0]; ++i)
      for (const std::size_t corner : corners_of(i, j)) {
        const auto [x, y] = points_[corner];
        if (!usable_[index_of(i, j)]) continue;
        bounds.include(
            radius_ > 0 ? Vec{within_half_a_turn(x), y, 180 + within_half_a_turn(x - 180)} : Vec{x, y, x}, 0);
      }
  if (usable_cells_ == 0) return;
  const int x = bounds.high[2] - bounds.low[2] < bounds.high[0] - bounds.low[0] - 1 ? 2 : 0;
  low_ = {bounds.low[x], bounds.low[1]};
  high_ = {bounds.high[x], bounds.high[1]};
  if (radius_ == 0 || (!periodic_ && high_[0] - low_[0] < 350)) return;
  low_[0] = -180;
  high_[0] = 180;
}

void Locator::fill_bins() {
  const double fineness = std::sqrt(std::min(bins_per_cell, bins_max / cells_[0] / cells_[1]));
  for (int a = 0; a < 2 && usable_cells_ > 0; ++a) {
    bins_[a] = static_cast<std::int32_t>(std::ceil(cells_[a] * fineness));
    bins_per_unit_[a] = bins_[a] / (high_[a] - low_[a]);
  }
  constexpr std::array<std::int32_t, 2> none = {-1, -1};
  starts_.assign(std::size_t{1} * bins_[0] * bins_[1], none);
  std::vector<std::size_t> filled;
  for (std::int32_t j = 0; j < cells_[1]; ++j)
    for (std::int32_t i = 0; i < cells_[0]; ++i) {
      if (!usable_[index_of(i, j)]) continue;
      const auto corners = corners_of(i, j);
      for (int k = 0; k < 4; ++k) {  // a quarter of the way from each corner to the opposite one
        const Pair from = points_[corners[k]], across = points_[corners[3 - k]] - from;
        const double east = radius_ > 0 ? within_half_a_turn(across[0]) : across[0];
        const std::size_t bin = bin_of({from[0] + east / 4, from[1] + across[1] / 4});
        if (starts_[bin] != none) continue;
        starts_[bin] = {i, j};
        filled.push_back(bin);
      }
    }
  if (filled.empty()) std::ranges::fill(starts_, std::array{0, 0});
  // Each empty bin takes after the nearest that is not.
  for (std::size_t next = 0, row = bins_[0]; next < filled.size(); ++next) {
    const std::size_t bin = filled[next];
    for (const std::size_t beside :
         {bin % row > 0 ? bin - 1 : bin, (bin + 1) % row > 0 ? bin + 1 : bin, bin - row, bin + row}) {
      if (beside >= starts_.size() || starts_[beside] != none) continue;
      starts_[beside] = starts_[bin];
      filled.push_back(beside);
    }
  }
}

void Locator::Bounds::include(const Vec& point, double margin) {
  for (int a = 0; a < 3; ++a) {
    low[a] = std::min(low[a], point[a] - margin);
    high[a] = std::max(high[a], point[a] + margin);
  }
}

void Locator::bound_blocks() {
  const auto add_tier = [&](std::int32_t columns, std::int32_t rows) {
    tiers_.push_back({columns, rows, std::vector<Bounds>(std::size_t{1} * columns * rows)});
  };
  const auto last_tier_at = [&](std::int32_t i, std::int32_t j) -> Bounds& {
    return tiers_.back().blocks[std::size_t{1} * j * tiers_.back().columns + i];
  };
  add_tier((cells_[0] - 1) / block_cells + 1, (cells_[1] - 1) / block_cells + 1);
  for (std::int32_t j = 0; j < cells_[1]; ++j)
    for (std::int32_t i = 0; i < cells_[0]; ++i) {
      if (!usable_[index_of(i, j)]) continue;
      const auto corners = corners_of(i, j);
      const double bulge =
          distance(in_space_[corners[0]], in_space_[corners[3]]) / 4;  // more than any side has
      for (const std::size_t corner : corners)
        last_tier_at(i / block_cells, j / block_cells).include(in_space_[corner], bulge);
    }
  while (tiers_.back().blocks.size() > 1) {
    add_tier((tiers_.back().columns + 1) / 2, (tiers_.back().rows + 1) / 2);
    const Tier& below = tiers_[tiers_.size() - 2];
    for (std::int32_t j = 0; j < below.rows; ++j)
      for (std::int32_t i = 0; i < below.columns; ++i) {
        const Bounds& block = below.blocks[std::size_t{1} * j * below.columns + i];
        if (block.low[0] > block.high[0]) continue;
        for (const Vec& corner : {block.low, block.high}) last_tier_at(i / 2, j / 2).include(corner, 0);
      }
  }
}

}  // namespace tidewright::field
