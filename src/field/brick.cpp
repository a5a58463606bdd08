#include "field/brick.hpp"

#include <algorithm>

namespace tidewright::field {

Bricks::Bricks(const Description& field, BrickShape shape)
    : field_(&field),
      shape_(shape),
      rulers_{Ruler(field.axes[0], field.radius > 0), Ruler(field.axes[1], false),
              Ruler(field.axes[2], false)} {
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

std::size_t Bricks::floats_max() const {
  constexpr std::size_t slack = 32;
  std::size_t floats = field_->variables.size();
  for (int a = 0; a < 3; ++a) {
    const std::int32_t cells = shape_.cells[a] + 2 * shape_.halo[a];
    floats *= (rulers_[a].periodic ? cells : std::min(cells, rulers_[a].cells)) + 1;
  }
  return floats + slack;
}

}  // namespace tidewright::field
