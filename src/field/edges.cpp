#include "field/edges.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "field/sphere.hpp"

namespace tidewright::field {
namespace {

constexpr double far = std::numeric_limits<double>::max();

}  // namespace

Edges::Edges(const Bricks& bricks) : bricks_(bricks), on_sphere_(bricks.field().radius > 0) {
  const Description& field = bricks.field();
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = bricks.ruler(a);
    const bool open = ruler.periodic || (a == 0 && circles_the_globe(field)) ||
                      (a == 2 && ruler.cells == 0 && field.wind_components == 2);
    wrap_low_[a] = ruler.low;
    period_[a] = field.axes[a].period;
    wall_low_[a] = open ? -far : ruler.low;
    wall_high_[a] = open ? far : ruler.high;
  }
  if (on_sphere_) {
    wrap_low_[0] = -180;
    period_[0] = 360;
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
  if (!bricks_.field().leave_at_top_and_bottom)
    position[2] = std::clamp(position[2], wall_low_[2], wall_high_[2]);
  Vec on_grid = position;
  if (on_sphere_) on_grid[0] = bricks_.ruler(0).centred(position[0]);
  bool inside = true;
  for (int a = 0; a < 3; ++a) inside = inside && on_grid[a] >= wall_low_[a] && on_grid[a] <= wall_high_[a];
  return inside;
}

Edges::Interior Edges::interior(BrickIndex brick) const {
  Index first = bricks_.place_of(brick), last;
  for (int a = 0; a < 3; ++a) {
    first[a] *= bricks_.shape().cells[a];
    last[a] = std::min(first[a] + bricks_.shape().cells[a], bricks_.ruler(a).cells);
  }
  return interior_of(first, last);
}

Edges::Interior Edges::interior_of(const Index& first_point, const Index& last_point) const {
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
