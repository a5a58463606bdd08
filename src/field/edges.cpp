#include "field/edges.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "field/levels.hpp"
#include "field/sphere.hpp"

namespace tidewright::field {
namespace {

constexpr double far = std::numeric_limits<double>::max();
constexpr Edges::Interior nowhere = {{1, 1, 1}, {-1, -1, -1}};

// Of a place that is counted in cells. It goes round a periodic axis, and stops at the end of another.
double coordinate_at(const Ruler& ruler, double place) {
  if (ruler.cells == 0) return ruler.low;
  const double turns = ruler.periodic ? std::floor(place / ruler.cells) : 0;
  place = std::clamp<double>(place - turns * ruler.cells, 0, ruler.cells);
  const std::int32_t cell = std::min(static_cast<std::int32_t>(place), ruler.cells - 1);
  return std::lerp(ruler.point(cell), ruler.point(cell + 1), place - cell) + turns * (ruler.high - ruler.low);
}

}  // namespace

Edges::Edges(const Bricks& bricks)
    : bricks_(bricks), on_sphere_(bricks.field().radius > 0), has_axes_(bricks.grid().has_axes()) {
  const Description& field = bricks.field();
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = bricks.ruler(a);
    const bool open = ruler.periodic || (a < 2 && !has_axes_) || (a == 0 && circles_the_globe(field)) ||
                      (a == 2 && ruler.cells == 0 && field.wind_components == 2) ||
                      (a == 2 && field.vertical.has_uneven_walls());
    wrap_low_[a] = ruler.low;
    period_[a] = has_axes_ ? field.axes[a].period : 0;
    wall_low_[a] = open ? -far : ruler.low;
    wall_high_[a] = open ? far : ruler.high;
  }
  if (on_sphere_) {
    wrap_low_[0] = -180;
    period_[0] = 360;
  }
  if (on_sphere_ && has_axes_) {
    wall_low_[1] = latitudes_covered(field)[0];
    wall_high_[1] = latitudes_covered(field)[1];
  }
  settled_ = interior_of({}, {bricks.ruler(0).cells, bricks.ruler(1).cells, bricks.ruler(2).cells});
}

void Edges::wrap(Vec& position) const {
  if (on_sphere_) fold_over_pole(position);
  for (int a = 0; a < 3; ++a) {
    const double low = wrap_low_[a], high = low + period_[a];
    double& x = position[a];
    if (period_[a] == 0 || (x >= low && x < high)) continue;
    x = std::fmod(x - low, period_[a]);
    x += x < 0 ? high : low;
    if (x >= high) x = low;  // by rounding
  }
}

bool Edges::settle_at_edge(Vec& position) const {
  wrap(position);
  position[2] = confined(position[2], {wall_low_[2], wall_high_[2]}, bricks_.field().vertical.top_and_bottom);
  Vec on_grid = position;
  if (on_sphere_) on_grid[0] = bricks_.ruler(0).centred(position[0]);
  bool inside = bricks_.grid().has_cell_at(position[0], position[1]);
  for (int a = 0; a < 3; ++a) inside = inside && on_grid[a] >= wall_low_[a] && on_grid[a] <= wall_high_[a];
  return inside;
}

Index Edges::end_of(BrickIndex brick, int side) const {
  Index point = bricks_.place_of(brick);
  for (int a = 0; a < 3; ++a)
    point[a] = std::min((point[a] + side) * bricks_.shape().cells[a], bricks_.ruler(a).cells);
  return point;
}

Edges::Interior Edges::interior(BrickIndex brick) const {
  return interior_of(end_of(brick, 0), end_of(brick, 1));
}

Edges::Vicinity Edges::vicinity(BrickIndex brick, const Vec& cells) const {
  if (!has_axes_) return {nowhere, nowhere.low, nowhere.high, false};
  const Index first = end_of(brick, 0), last = end_of(brick, 1);
  Vicinity near{interior_of(first, last)};
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = bricks_.ruler(a);
    double &low = near.interior.low[a], &high = near.interior.high[a];
    const double from = coordinate_at(ruler, first[a] - cells[a]),
                 to = coordinate_at(ruler, last[a] + cells[a]);
    near.low[a] = period_[a] > 0 ? from : std::min(from, low);
    near.high[a] = period_[a] > 0 ? to : std::max(to, high);
    if (high < settled_.low[a] || low > settled_.high[a]) continue;  // on the other side of the date line
    // The interior may lie a turn away from the axis's own coordinates.
    const double shift =
        period_[a] > 0 ? period_[a] * std::round((from + to - low - high) / 2 / period_[a]) : 0;
    low = std::min(low, std::max(from - shift, settled_.low[a]));
    high = std::max(high, std::min(to - shift, settled_.high[a]));
  }
  return near;
}

bool Edges::includes(const Vicinity& vicinity, const Vec& settled) const {
  for (int a = 0; a < 3; ++a) {
    const auto is_within = [&](double x) { return x >= vicinity.low[a] && x <= vicinity.high[a]; };
    const double x = settled[a];
    if (!is_within(x) && !is_within(x + period_[a]) && !is_within(x - period_[a])) return false;
  }
  return true;
}

Edges::Interior Edges::interior_of(const Index& first_point, const Index& last_point) const {
  if (!has_axes_) return nowhere;
  Interior box;
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = bricks_.ruler(a);
    const std::int32_t first = first_point[a], last = last_point[a];
    const double margin = 1e-6 * (ruler.point(last) - ruler.point(first));  // for the ruler's rounding
    const bool is_longitude = a == 0 && on_sphere_;
    const bool circular = ruler.periodic || is_longitude;
    double low = first == 0 && !circular ? wall_low_[a] : ruler.point(first) + margin;
    double high = last == ruler.cells && !circular ? wall_high_[a] : ruler.point(last) - margin;
    if (is_longitude) {  // of a brick across the date line, the larger side
      const double shift = 360 * std::round((low + high) / 720);
      const bool whole = last - first == ruler.cells && wall_high_[0] == far;
      low = whole ? -180 : std::max(low - shift, -180.0);
      high = std::min(whole ? 180 : high - shift, 180 - margin);
    }
    box.low[a] = low;
    box.high[a] = high;
  }
  return box;
}

}  // namespace tidewright::field
