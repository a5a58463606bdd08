#include "sums/binner.hpp"

#include <limits>

#include "job/grid_reach.hpp"

namespace tidewright::sums {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();
constexpr std::int32_t layers_tried_max = 64;

// Adding this leaves no bits for a fraction, and a whole number of under 2^51 in the lowest ones.
constexpr double shifter = 0x1.8p52;
[[gnu::always_inline]] inline double nearest(double x) { return (x + shifter) - shifter; }

}  // namespace

Binner::Line::Line(const std::vector<double>& edges, bool is_longitude) : cuts{-infinity} {
  // The edges are moved by whole turns, and not the particle, which rounding could carry over one.
  for (int turns = is_longitude ? -2 : 0; turns <= (is_longitude ? 1 : 0) && !edges.empty(); ++turns) {
    for (std::size_t i = 0; i < edges.size(); ++i) {
      const double cut = edges[i] + 360 * turns;
      if (cut <= cuts.back()) continue;
      cuts.push_back(cut);
      const bool closes_circle = i == 0 && is_longitude && edges.back() - edges.front() >= 360;
      cells.push_back(static_cast<std::int32_t>(closes_circle ? edges.size() - 1 : i) - 1);
    }
  }
  cuts.push_back(infinity);
  cells.push_back(edges.empty() ? 0 : -1);
}

std::int32_t Binner::Line::stretch_of(double x) const {
  std::int32_t first = 0;
  for (auto count = static_cast<std::int32_t>(cells.size()); count > 1;) {  // without branches
    const std::int32_t half = count / 2;
    first = cuts[first + half] <= x ? first + half : first;
    count -= half;
  }
  return first;
}

Binner::EvenAxis::EvenAxis(const std::vector<double>& edges, bool is_longitude)
    : from(edges.front()),
      per_width((edges.size() - 1.0) / (edges.back() - from)),
      cells(edges.size() - 1.0),
      turn(is_longitude ? 360 * per_width : 0),
      per_turn(is_longitude ? 1 / turn : 0),
      size_max(is_longitude ? 360 : infinity),
      doubt(0x1p-44 * (std::abs(from) + std::abs(edges.back()) + (is_longitude ? 1080 : 0)) * per_width) {}

Binner::Binner(const job::Job& job, std::uint32_t grid)
    : grid_(job.grids[grid]),
      index_(grid),
      cells_(job),
      lines_{Line(grid_.edges[0], job.field.radius > 0), Line(grid_.edges[1], false),
             Line(job::counting_edges(job, grid_), false)},
      axes_{EvenAxis(grid_.edges[0], job.field.radius > 0), EvenAxis(grid_.edges[1], false)},
      sheet_size_(cells_.range_of({grid, 0, 1}).first - cells_.range_of({grid, 0, 0}).first) {}

void Binner::begin(std::uint32_t member) {
  member_first_ = cells_.range_of({index_, member, 0}).first;
  first_layer_ = end_layer_ = 0;
}

// Cells are counted from the member's first, in doubles, which hold such numbers exactly.
[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] Binner::Found Binner::find_cells(
    const Terms& terms, Lanes<Cell>& cells) const {
  const double* const cuts = lines_[2].cuts.data();
  const double lowest = cuts[first_layer_], highest = cuts[end_layer_];
  const double layers = grid_.cells(2), first = grid_.edges[2].empty() ? 0 : first_layer_ - 1;
  const double *const xs = terms.x.data(), *const ys = terms.y.data(), *const zs = terms.z.data();
  alignas(64) Lanes<double> layer;
#pragma GCC unroll 32
  for (int i = 0; i < field::lanes_max; ++i) layer[i] = first;
  for (std::int32_t next = first_layer_ + 1; next < end_layer_; ++next) {
#pragma GCC unroll 8
    for (int i = 0; i < field::lanes_max; ++i) layer[i] += zs[i] >= cuts[next] ? 1 : 0;
  }

  alignas(64) static constexpr Lanes<double> no_classes{};
  const double* const classes = (terms.classes ? *terms.classes : no_classes).data();
  const Step* const steps = terms.step.data();
  const double per_bin = 1.0 / grid_.every, sheet_size = sheet_size_;
  const auto [across, up] = axes_;
  LaneMask outside = 0, doubtful = 0;
#pragma GCC ivdep
  for (std::uint64_t i = 0; i < field::lanes_max; ++i) {
    double x = (xs[i] - across.from) * across.per_width;
    x -= across.turn * nearest(x * across.per_turn - 0.5);
    const double y = (ys[i] - up.from) * up.per_width;
    const double column = nearest(x - 0.5), row = nearest(y - 0.5);
    const double bin = nearest((static_cast<std::int32_t>(steps[i]) - 0.5) * per_bin - 0.5);
    const std::uint64_t is_sure =
        (std::abs(x - 0.5 - column) < 0.5 - across.doubt) & (std::abs(x - across.turn) > across.doubt) &
        (std::abs(xs[i]) < across.size_max) & (std::abs(y - 0.5 - row) < 0.5 - up.doubt) & (zs[i] >= lowest) &
        (zs[i] < highest);
    const std::uint64_t is_inside = (column >= 0) & (column < across.cells) & (row >= 0) & (row < up.cells) &
                                    (layer[i] >= 0) & (layer[i] < layers);
    const double cell =
        bin * sheet_size + ((classes[i] * layers + layer[i]) * up.cells + row) * across.cells + column;
    cells[i] = std::bit_cast<Cell>(cell + shifter) - std::bit_cast<Cell>(shifter);
    outside |= (is_inside ^ 1) << i;
    doubtful |= (is_sure ^ 1) << i;
  }
  return {outside, doubtful};
}

void Binner::try_layer_of(double z) {
  if (z >= lines_[2].cuts[first_layer_] && z < lines_[2].cuts[end_layer_]) return;
  const std::int32_t stretch = lines_[2].stretch_of(z);
  const std::int32_t first = std::min(first_layer_, stretch), end = std::max(end_layer_, stretch + 1);
  const bool widens = first_layer_ < end_layer_ && end - first <= layers_tried_max;
  first_layer_ = widens ? first : stretch;
  end_layer_ = widens ? end : stretch + 1;
}

std::optional<Cell> Binner::look_up(int lane, const Terms& terms) const {
  const std::int32_t x = lines_[0].cells[lines_[0].stretch_of(terms.x[lane])];
  const std::int32_t y = lines_[1].cells[lines_[1].stretch_of(terms.y[lane])];
  const std::int32_t z = lines_[2].cells[lines_[2].stretch_of(terms.z[lane])];
  if ((x | y | z) < 0) return std::nullopt;
  const auto number = static_cast<std::uint64_t>(terms.classes ? (*terms.classes)[lane] : 0);
  const std::uint64_t row = (number * grid_.cells(2) + z) * grid_.cells(1) + y;
  return (terms.step[lane] - 1) / grid_.every * sheet_size_ + row * grid_.cells(0) + x;
}

void Binner::add(LaneMask lanes, const Terms& terms, Accumulator& sums) {
  if (lanes == 0) return;
  alignas(64) Lanes<Cell> cells;
  Found found = find_cells(terms, cells);
  if ((found.doubtful & lanes) != 0) {
    const std::pair tried(first_layer_, end_layer_);
    for (LaneMask rest = found.doubtful & lanes; rest != 0; rest &= rest - 1)
      try_layer_of(terms.z[std::countr_zero(rest)]);
    if (tried != std::pair(first_layer_, end_layer_)) found = find_cells(terms, cells);
  }
  const auto [outside, doubtful] = found;
  LaneMask inside = lanes & ~outside & ~doubtful;
  for (LaneMask rest = lanes & doubtful; rest != 0; rest &= rest - 1) {
    const int lane = std::countr_zero(rest);
    const std::optional<Cell> cell = look_up(lane, terms);
    cells[lane] = cell.value_or(0);
    inside |= LaneMask{cell.has_value()} << lane;
  }
  sums.add(2 * index_, inside, cells, member_first_, terms.weights);
  if (terms.air_weights)
    sums.add(2 * index_ + 1, inside, cells, member_first_ + grid_.cells(), terms.air_weights);
}

}  // namespace tidewright::sums
