#include "field/brick.hpp"

#include <algorithm>
#include <cmath>

namespace tidewright::field {
namespace {

constexpr std::size_t slack = 32;  // floats

}  // namespace

Bricks::Bricks(const Description& field, BrickShape shape) : Bricks(field, shape, false) {
  if (!field.vertical.surface_pressure || field.flow != Flow::files) return;
  const auto room = static_cast<double>(floats_max() - slack);
  const std::int32_t length =
      std::clamp(static_cast<std::int32_t>(std::sqrt(room)) - 1, 1, std::max(rulers_[0].cells, 1));
  const std::int32_t row = length + (field.rings ? 2 : 1);
  const auto rows = static_cast<std::int32_t>(std::clamp<double>(room / row - 1, 1, cells_max));
  sheets_.reset(new Bricks(field, {.cells = {length, rows, rulers_[2].cells}}, true));
}

Bricks::Bricks(const Description& field, BrickShape shape, bool are_sheets)
    : field_(&field),
      grid_(Grid::of(field)),
      shape_(shape),
      rulers_{Ruler(field.axes[0], field.radius > 0 && grid_->has_axes()), Ruler(field.axes[1], false),
              Ruler(field.axes[2], false)},
      are_sheets_(are_sheets) {
  if (field.vertical.needs_whole_columns()) shape.cells[2] = rulers_[2].cells;
  for (int a = 0; a < 3; ++a) {
    const std::int32_t cells = rulers_[a].cells;
    TW_CHECK(shape.halo[a] >= 0 && (shape.cells[a] > 0 || cells == 0));
    shape_.cells[a] = std::max(1, std::min(shape.cells[a], cells));
    shape_.halo[a] = std::min(shape.halo[a], cells);
    counts_[a] = std::max(1, (cells + shape_.cells[a] - 1) / shape_.cells[a]);
    for (Index place{}; place[a] < counts_[a]; ++place[a])
      shares_[a].insert(shares_[a].end(), shape_.cells[a], at(place));
  }
}

Index Bricks::place_of(BrickIndex brick) const {
  const auto index = static_cast<std::int32_t>(brick);
  return {index % counts_[0], index / counts_[0] % counts_[1], index / counts_[0] / counts_[1]};
}

BrickIndex Bricks::at(Index place) const {
  return (place[2] * counts_[1] + place[1]) * counts_[0] + place[0];
}

Box Bricks::box(BrickIndex brick) const {
  const Index place = place_of(brick);
  Box box;
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = rulers_[a];
    std::int32_t first = place[a] * shape_.cells[a] - shape_.halo[a];
    std::int32_t last = std::min((place[a] + 1) * shape_.cells[a], ruler.cells) + shape_.halo[a];
    if (!ruler.periodic) {
      first = std::max(first, 0);
      last = std::min(last, ruler.cells);
    }
    box.first[a] = first;
    box.size[a] = last - first + 1;
  }
  return box;
}

Box Bricks::box(BrickIndex first, std::uint32_t count) const {
  Box all = box(first);
  const Box last = box(first + count - 1);
  all.size[0] = last.first[0] + last.size[0] - all.first[0];
  return all;
}

std::size_t Bricks::start_of(std::size_t variable, const Box& box) const {
  std::size_t levels = 0;
  for (std::size_t v = 0; v < variable; ++v)
    levels += !holds(v) ? 0 : field_->variables[v].on_surface ? 1 : box.size[2];
  return levels * box.size[0] * box.size[1];
}

std::size_t Bricks::floats_max() const {
  std::array<std::size_t, 3> points{};
  for (int a = 0; a < 3; ++a) {
    const std::int32_t cells = shape_.cells[a] + 2 * shape_.halo[a];
    points[a] = (rulers_[a].periodic ? cells : std::min(cells, rulers_[a].cells)) + 1;
  }
  if (field_->mesh && field_->mesh->source.closed_fold) ++points[1];  // for Part::is_other_copy
  if (field_->rings) ++points[0];                                     // for WaitingRows::last()
  const std::size_t altitudes = field_->vertical.has_altitudes() ? points[2] : 0;
  return points[0] * points[1] * (field_->values_in_column(points[2]) + altitudes) + slack;
}

}  // namespace tidewright::field
