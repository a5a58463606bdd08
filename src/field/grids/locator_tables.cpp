// What a Locator works out once.
#include <algorithm>

#include "field/grids/locator.hpp"
#include "field/sphere.hpp"

namespace tidewright::field {
namespace {

constexpr double bins_per_cell = 16, bins_max = 1 << 22;
constexpr double nearly_polar_latitude = 84;

// Whether all of `other` is beyond one of the cell's edges, or at most `slack` within it.
bool is_cut_off(const Quad& cell, const Quad& other, double handedness, double slack) {
  const std::array ring = {cell.a, cell.b, cell.d, cell.c, cell.a};
  for (int k = 0; k < 4; ++k) {
    const auto is_beyond = [&](const Pair& corner) {
      return handedness * cross(ring[k + 1] - ring[k], corner - ring[k]) <= slack;
    };
    if (ring[k] != ring[k + 1] &&
        std::ranges::all_of(std::array{other.a, other.b, other.c, other.d}, is_beyond))
      return true;
  }
  return false;
}

bool is_vast(const Quad& cell) {
  constexpr double degrees_max = 45;
  return std::ranges::any_of(
      std::array{cell.b - cell.a, cell.c - cell.a, cell.d - cell.a},
      [](const Pair& apart) { return std::max(std::abs(apart[0]), std::abs(apart[1])) > degrees_max; });
}

bool comes_near_pole(std::span<const MeshPoint> row) {
  return std::ranges::any_of(
      row, [](const MeshPoint& point) { return std::abs(point.y) > nearly_polar_latitude; });
}

}  // namespace

Locator::Locator(const Description& field, std::span<const MeshPoint> points)
    : head_{.radius = field.radius,
            .periodic = field.axes[0].period > 0,
            .cells = {field.mesh_cells(0), field.mesh_cells(1)}} {
  const std::size_t columns = field.mesh_points(0);
  TW_CHECK(points.size() == columns * field.mesh_points(1));
  for (std::size_t first = 0; first < points.size() && head_.radius > 0; first += columns)
    head_.polar_rows += comes_near_pole(points.subspan(first, columns)) ? 1 : 0;
  const double fineness = std::sqrt(std::min(bins_per_cell, bins_max / head_.cells[0] / head_.cells[1]));
  for (int a = 0; a < 2; ++a) head_.bins[a] = static_cast<std::int32_t>(std::ceil(head_.cells[a] * fineness));
  memory_ = SharedMemory::create(lay_out(nullptr));
  lay_out(memory_->data());

  place_points(points, columns);
  find_usable_cells();
  bound_blocks();
  drop_long_cells();
  measure_faces(points, columns);
  find_extent();
  fill_bins();
  find_shared_cells();
  std::memcpy(memory_->data(), &head_, sizeof head_);
}

Locator::Locator(ByteView tables) : head_(load<Head>(tables.data())) {
  TW_CHECK(lay_out(const_cast<std::byte*>(tables.data())) <=
           tables.size());  // only the first constructor writes
}

std::size_t Locator::lay_out(std::byte* tables) {
  std::size_t bytes = sizeof head_;
  const auto take = [&]<class T>(std::span<T>& table, std::size_t count) {
    bytes = (bytes + 63) / 64 * 64;
    if (tables != nullptr) table = {reinterpret_cast<T*>(tables + bytes), count};
    bytes += count * sizeof(T);
  };
  const auto [columns, rows] = head_.cells;
  take(points_, index_of(0, rows + 1));
  take(widths_, index_of(0, rows + 1));
  take(flags_, index_of(0, rows + 1));
  take(in_space_, head_.polar_rows * (columns + 1));
  take(polar_row_, rows + 1);
  take(starts_, std::size_t{1} * head_.bins[0] * head_.bins[1]);
  tiers_.clear();
  for (std::int32_t side = block_cells; tiers_.empty() || side / 2 < std::max(columns, rows); side *= 2) {
    Tier& tier = tiers_.emplace_back(Tier{(columns - 1) / side + 1, (rows - 1) / side + 1});
    take(tier.blocks, std::size_t{1} * tier.columns * tier.rows);
  }
  return bytes;
}

void Locator::place_points(std::span<const MeshPoint> points, std::size_t columns) {
  const auto rounded = [](double degrees) {
    return nearest_whole(degrees / degrees_quantum) * degrees_quantum;
  };
  for (std::int32_t j = 0, polar_rows = 0; j <= head_.cells[1]; ++j) {
    const std::span row = points.subspan(j * columns, columns);
    polar_row_[j] = head_.radius > 0 && comes_near_pole(row) ? polar_rows++ : -1;
    for (std::int32_t i = 0; i <= head_.cells[0]; ++i) {
      const MeshPoint& given = row[std::cmp_less(i, columns) ? i : 0];
      const bool is_missing = std::isnan(given.x + given.y) ||
                              (head_.radius > 0 && (std::abs(given.x) > 1e4 || std::abs(given.y) > 90.001));
      points_[index_of(i, j)] = is_missing          ? Pair{NAN, NAN}
                                : head_.radius == 0 ? Pair{given.x, given.y}
                                                    : Pair{rounded(given.x), rounded(given.y)};
      if (polar_row_[j] >= 0) in_space_[index_of(i, polar_row_[j])] = in_space(point(i, j));
    }
  }
}

// Models leave twisted cells on land, round the poles of their grids. They would overlap true ones.
void Locator::find_usable_cells() {
  std::vector<std::int8_t> turns(points_.size());
  std::int64_t balance = 0;
  for (std::int32_t j = 0; j < head_.cells[1]; ++j)
    for (std::int32_t i = 0; i < head_.cells[0]; ++i) {
      const auto [a, b, c, d] = seen_from(point(i, j), i, j);
      const std::array areas = {cross(b - a, c - a), cross(b - a, d - b), cross(d - c, c - a),
                                cross(d - c, d - b)};
      const double sum = areas[0] + areas[1] + areas[2] + areas[3];
      const bool is_convex = std::ranges::all_of(areas, [&](double area) { return area / sum >= -1e-6; });
      turns[index_of(i, j)] = static_cast<std::int8_t>(!is_convex || sum == 0 ? 0 : sum > 0 ? 1 : -1);
      balance += turns[index_of(i, j)];
      for (int k = 0; k < 4; ++k)
        if (is_polar(point(i + k % 2, j + k / 2)[1] * (1 + 1e-9))) flags_[index_of(i, j)] = polar;
    }
  head_.handedness = balance >= 0 ? 1 : -1;
  for (std::size_t at = 0; at < turns.size(); ++at) {
    if (turns[at] != head_.handedness) continue;
    flags_[at] |= usable;
    ++head_.usable_cells;
  }
}

void Locator::measure_faces(std::span<const MeshPoint> points, std::size_t columns) {
  const auto width = [&](std::int32_t i, std::int32_t j, std::int32_t to_i, std::int32_t to_j) {
    if (to_i > head_.cells[0] || to_j > head_.cells[1]) return 0.0;
    const Pair apart = point(to_i, to_j) - point(i, j);
    if (head_.radius == 0) return distance({apart[0], apart[1]}, {});
    const double latitude = point(i, j)[1] + apart[1] / 2;
    if (is_polar(latitude)) return head_.radius * distance(in_space(i, j), in_space(to_i, to_j));
    return head_.radius * maths::degree *
           distance({within_half_a_turn(apart[0]) * maths::cos(latitude * maths::degree), apart[1]}, {});
  };
  for (std::int32_t j = 0; j <= head_.cells[1]; ++j)
    for (std::int32_t i = 0; i <= head_.cells[0]; ++i) {
      const MeshPoint& given = points[j * columns + (std::cmp_less(i, columns) ? i : 0)];
      const double west = width(i, j, i, j + 1), south = width(i, j, i + 1, j);
      widths_[index_of(i, j)] = {given.u_closed ? 0 : static_cast<float>(west),
                                 given.v_closed ? 0 : static_cast<float>(south)};
      if (!is_usable(i, j)) continue;
      head_.usual_widths[0] += south / static_cast<double>(head_.usable_cells);
      head_.usual_widths[1] += west / static_cast<double>(head_.usable_cells);
    }
}

// Longitudes are counted from -180 or from 0, whichever gives the narrower extent.
void Locator::find_extent() {
  Bounds bounds;
  for (std::int32_t j = 0; j < head_.cells[1]; ++j)
    for (std::int32_t i = 0; i < head_.cells[0]; ++i)
      for (int k = 0; k < 4 && is_usable(i, j); ++k) {
        const auto [x, y] = point(i + k % 2, j + k / 2);
        bounds.include(head_.radius > 0 ? Vec{within_half_a_turn(x), y, 180 + within_half_a_turn(x - 180)}
                                        : Vec{x, y, x},
                       0);
      }
  if (head_.usable_cells == 0) return;
  const int x = bounds.high[2] - bounds.low[2] < bounds.high[0] - bounds.low[0] - 1 ? 2 : 0;
  head_.low = {bounds.low[x], bounds.low[1]};
  head_.high = {bounds.high[x], bounds.high[1]};
  if (head_.radius == 0 || (!head_.periodic && head_.high[0] - head_.low[0] < 350)) return;
  head_.low[0] = -180;
  head_.high[0] = 180;
}

void Locator::fill_bins() {
  if (head_.usable_cells == 0) return;
  for (int a = 0; a < 2; ++a) head_.bins_per_unit[a] = head_.bins[a] / (head_.high[a] - head_.low[a]);
  std::ranges::fill(starts_, std::array{-1, -1});
  std::vector<std::uint32_t> filled;
  for (std::int32_t j = 0; j < head_.cells[1]; ++j)
    for (std::int32_t i = 0; i < head_.cells[0]; ++i) {
      if (!is_usable(i, j)) continue;
      const Quad quad = corners(i, j, point(i, j)[0]);
      for (const Pair part : {Pair{0.25, 0.25}, {0.75, 0.25}, {0.25, 0.75}, {0.75, 0.75}}) {
        const std::size_t bin = bin_of(quad.at(part[0], part[1]));
        if (starts_[bin][0] >= 0) continue;
        starts_[bin] = {i, j};
        filled.push_back(bin);
      }
    }
  // Each empty bin takes after the nearest that is not.
  for (std::size_t next = 0, row = head_.bins[0]; next < filled.size(); ++next) {
    const std::size_t bin = filled[next];
    for (const std::size_t beside :
         {bin % row > 0 ? bin - 1 : bin, (bin + 1) % row > 0 ? bin + 1 : bin, bin - row, bin + row}) {
      if (beside >= starts_.size() || starts_[beside][0] >= 0) continue;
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
  for (const Tier& tier : tiers_) std::ranges::fill(tier.blocks, Bounds());
  std::vector<Vec> below(head_.cells[0] + 1), above = below;
  for (std::int32_t j = -1; j < head_.cells[1]; ++j, std::swap(below, above)) {
    for (std::int32_t i = 0; i <= head_.cells[0]; ++i) above[i] = in_space(i, j + 1);
    for (std::int32_t i = 0; i < head_.cells[0] && j >= 0; ++i) {
      if (!is_usable(i, j)) continue;
      const double bulge =  // more than any side has
          std::max(distance(below[i], above[i + 1]), distance(below[i + 1], above[i])) / 4;
      for (const Vec& corner : {below[i], below[i + 1], above[i], above[i + 1]})
        tiers_[0].at(i / block_cells, j / block_cells).include(corner, bulge);
    }
  }
  for (std::size_t tier = 0; tier + 1 < tiers_.size(); ++tier)
    for (std::int32_t j = 0; j < tiers_[tier].rows; ++j)
      for (std::int32_t i = 0; i < tiers_[tier].columns; ++i) {
        const Bounds& block = tiers_[tier].at(i, j);
        if (block.low[0] > block.high[0]) continue;
        for (const Vec& corner : {block.low, block.high})
          tiers_[tier + 1].at(i / 2, j / 2).include(corner, 0);
      }
}

// Calls visit(column, row) for each cell that this one overlaps, as positions away from the poles see them.
// Those that it only touches count too, unless they are neighbours.
void Locator::for_each_overlap(std::int32_t i, std::int32_t j, auto visit) const {
  const auto seen = [&](std::int32_t column, std::int32_t row) {
    return corners(column, row, point(i, j)[0]).seen_from(point(i, j));
  };
  const Quad own = seen(i, j);
  const double area = std::abs(cross(own.d - own.a, own.c - own.b));
  Bounds box;
  for (int k = 0; k < 4; ++k) box.include(in_space(i + k % 2, j + k / 2), 0);
  any_cell_near(box, tiers_.size() - 1, 0, 0, [&](std::int32_t column, std::int32_t row) {
    if ((column == i && row == j) || is_all_polar(column, row)) return false;
    const bool is_neighbour =
        std::abs(row - j) <= 1 && (column == i || column == wrapped(i - 1) || column == wrapped(i + 1));
    const double slack = (is_neighbour ? 1e-12 : -1e-6) * area;
    const Quad other = seen(column, row);
    if (!is_cut_off(own, other, head_.handedness, slack) && !is_cut_off(other, own, head_.handedness, slack))
      visit(column, row);
    return false;
  });
}

bool Locator::is_all_polar(std::int32_t i, std::int32_t j) const {
  return is_polar(point(i, j)[1]) && is_polar(point(i + 1, j)[1]) && is_polar(point(i, j + 1)[1]) &&
         is_polar(point(i + 1, j + 1)[1]);
}

// From a point to the next along an axis, roughly, in degrees of arc or as the flat grid has it. NaN if there
// is none.
double Locator::side_from(std::int32_t i, std::int32_t j, int axis) const {
  i = axis == 0 ? wrapped(i) : i;
  if (i < 0 || j < 0 || i + 1 - axis > head_.cells[0] || j + axis > head_.cells[1]) return NAN;
  return rough_distance(point(i, j), point(i + 1 - axis, j + axis), head_.radius > 0);
}

// A cell that is many times longer than the next in line may only join two parts of a mesh that lie far
// apart. It is no cell if it spans a wide gap, or if it lies over much smaller ones.
void Locator::drop_long_cells() {
  constexpr double gap_degrees_min = 20, gap_ratio_min = 10, ratio_min = 4;
  const auto size_of = [&](std::int32_t i, std::int32_t j) {
    return std::max({side_from(i, j, 0), side_from(i, j + 1, 0), side_from(i, j, 1), side_from(i + 1, j, 1)});
  };
  std::vector<std::size_t> dropped;
  for (std::int32_t j = 0; j < head_.cells[1]; ++j)
    for (std::int32_t i = 0; i < head_.cells[0]; ++i) {
      bool is_long = false, is_none = false;
      for (int k = 0; k < 4 && is_usable(i, j); ++k) {
        const int axis = k / 2;
        const std::int32_t column = i + axis * (k % 2), row = j + (1 - axis) * (k % 2);
        const double side = side_from(column, row, axis);
        const Pair apart = point(column + 1 - axis, row + axis) - point(column, row);
        // Along a parallel a gap is as wide at any latitude. But a pole's longitudes mean nothing.
        const bool is_parallel = std::abs(apart[1]) < 0.01 * side && std::abs(point(column, row)[1]) < 89.9;
        const double degrees = is_parallel ? std::abs(within_half_a_turn(apart[0])) : side;
        for (const int way : {-1, 1}) {
          const double next = side_from(column + way * (1 - axis), row + way * axis, axis);
          is_long |= next > 0 && side > ratio_min * next;
          is_none |= next > 0 && side > gap_ratio_min * next && head_.radius > 0 && degrees > gap_degrees_min;
        }
        // Between two like cells, it is a gap however narrow that is.
        const double before = side_from(column - (1 - axis), row - axis, axis),
                     after = side_from(column + (1 - axis), row + axis, axis);
        is_none |= std::abs(before - after) < before / 4 && side > gap_ratio_min * before;
      }
      if (is_long && !is_none)
        for_each_overlap(i, j, [&](std::int32_t column, std::int32_t row) {
          is_none |= size_of(i, j) > ratio_min * size_of(column, row);
        });
      if (is_none) dropped.push_back(index_of(i, j));
    }
  for (const std::size_t at : dropped) flags_[at] &= ~usable;
  head_.usable_cells -= dropped.size();
}

// Convex cells that face one way cannot fold back. So a region that is covered twice is bounded by edges of
// the mesh, and all of it is reached by spreading from there, through the cells both above and below.
//
// That holds for cells that are small beside the globe. If one is not, no cell is taken to be sure.
void Locator::find_shared_cells() {
  std::vector<bool> seen(points_.size());
  std::vector<std::array<std::int32_t, 2>> waiting;
  const auto neighbours = [&](std::int32_t i, std::int32_t j) {
    return std::array{std::array{wrapped(i - 1), j}, std::array{wrapped(i + 1), j}, std::array{i, j - 1},
                      std::array{i, j + 1}};
  };
  const auto counts = [&](std::int32_t i, std::int32_t j) { return is_usable(i, j) && !is_all_polar(i, j); };
  const auto suspect = [&](std::int32_t i, std::int32_t j) {
    if (!counts(i, j) || seen[index_of(i, j)]) return;
    seen[index_of(i, j)] = true;
    waiting.push_back({i, j});
  };
  for (std::int32_t j = 0; j < head_.cells[1]; ++j)
    for (std::int32_t i = 0; i < head_.cells[0]; ++i) {
      if (!counts(i, j)) continue;
      if (head_.radius > 0 && is_vast(corners(i, j, point(i, j)[0]))) {
        for (std::uint8_t& flags : flags_) flags |= shared;
        return;
      }
      for (const auto [column, row] : neighbours(i, j))
        if (!is_plain(column, row)) suspect(i, j);
    }
  while (!waiting.empty()) {
    const auto [i, j] = waiting.back();
    waiting.pop_back();
    for_each_overlap(i, j, [&, i = i, j = j](std::int32_t other_i, std::int32_t other_j) {
      flags_[index_of(i, j)] |= shared;
      flags_[index_of(other_i, other_j)] |= shared;
      suspect(other_i, other_j);
      for (const auto [column, row] : neighbours(i, j)) suspect(column, row);
    });
  }
}

}  // namespace tidewright::field
