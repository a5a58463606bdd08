#include "sums/binner.hpp"

#include <limits>

#include "base/vectors.hpp"
#include "job/grid_reach.hpp"

namespace tidewright::sums {
namespace {

constexpr double infinity = std::numeric_limits<double>::infinity();
constexpr std::int32_t layers_tried_max = 64;

#define TW_VECTOR_LOOPS "sums/binner_loops.hpp"
#include "base/vectors/for_each_set.hpp"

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

Binner::Binner(const job::Job& job, std::uint32_t grid, InstructionSet set)
    : set_(set),
      grid_(job.grids[grid]),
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

Binner::Found Binner::find_cells(const Terms& terms, Lanes<Cell>& cells) const {
  const Layout layout{.axes = axes_,
                      .cuts = std::span(lines_[2].cuts).subspan(first_layer_, end_layer_ - first_layer_ + 1),
                      .first_layer = grid_.edges[2].empty() ? 0.0 : first_layer_ - 1,
                      .layers = static_cast<double>(grid_.cells(2)),
                      .per_bin = 1.0 / grid_.every,
                      .sheet_size = static_cast<double>(sheet_size_)};
  return TW_IN_VECTORS(set_, find_cells(layout, terms, cells));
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
