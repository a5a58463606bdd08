#include "field/ruler.hpp"

#include <algorithm>
#include <cmath>

#include "base/result.hpp"

namespace tidewright::field {

Ruler::Ruler(const Axis& axis, bool is_longitude)
    : points(axis.points.data()), cells(axis.cells()), periodic(axis.period > 0) {
  TW_CHECK(!axis.points.empty() && cells <= cells_max);
  low = axis.points.front();
  high = periodic ? low + axis.period : axis.points.back();
  if (cells == 0) return;  // every coordinate is at the start of cell 0

  scale = cells / (high - low);
  for (std::int32_t i = 0; i < cells && even; ++i) even = std::abs((points[i] - low) * scale - i) < 1e-9;
  even = even && std::abs(low * scale) < 0x1p22;  // or the offset would swallow the fraction
  offset = fixed_point_zero - low * scale;
  fixed_min = fixed_point_zero - (periodic ? 0x1p19 : 0);
  fixed_max = fixed_point_zero + (periodic ? 0x1p19 : cells) - 0x1p-32;
  if (!even) tabulate();
  if (is_longitude || (periodic && (!even || std::abs(low) > axis.period))) {
    turn = periodic ? axis.period : 360;
    per_turn = 1 / turn;
    middle = (low + high) / 2;
  }
}

void Ruler::tabulate() {
  for (std::int32_t cell = 0; cell < cells; ++cell) {
    const double width = point(cell + 1) - points[cell];
    per_widths_.push_back(width > 0 ? 1 / width : 0);
  }
  stretches_per_unit_ = std::isfinite(4 * scale) ? 4 * scale : 0;
  first_searched_.resize(stretch_of(high) + 1);
  std::int32_t cell = 0;
  for (std::size_t stretch = 0; stretch < first_searched_.size(); ++stretch) {
    first_searched_[stretch] = cell;
    while (cell + 1 < cells && stretch_of(points[cell + 1]) <= stretch) ++cell;
    cells_searched_ = std::max(cells_searched_, cell - first_searched_[stretch] + 1);
  }
  for (std::int32_t& first : first_searched_) first = std::min(first, cells - cells_searched_);
}

Place Ruler::locate_centred(double x) const {
  if (!even) {
    x = x >= low ? std::min(x, high) : low;  // a zero keeps its sign, as in the kernels
    const std::int32_t cell = search(x);
    return {cell, static_cast<float>((x - points[cell]) * per_width(cell))};
  }
  double fixed = x * scale + offset;
  if (periodic && !(fixed >= fixed_min && fixed <= fixed_max)) {
    fixed = std::fmod(x - low, high - low) * scale + fixed_point_zero;
  }
  Place place = place_of_fixed(fixed > fixed_min ? std::min(fixed, fixed_max) : fixed_min);
  if (periodic) place.cell = (place.cell % cells + cells) % cells;
  return place;
}

std::int32_t Ruler::search(double x) const {
  std::int32_t first = first_searched_[std::min(stretch_of(x), first_searched_.size() - 1)];
  for (std::int32_t count = cells_searched_; count > 1;) {  // without branches, which would be mispredicted
    const std::int32_t half = count / 2;
    first = points[first + half] <= x ? first + half : first;
    count -= half;
  }
  return first;
}

}  // namespace tidewright::field
