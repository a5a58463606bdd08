#include "field/levels.hpp"

#include <cmath>
#include <limits>

namespace tidewright::field {

double confined(double z, Walls walls, Boundary boundary) {
  const auto [low, high] = walls;
  if (boundary == Boundary::leave || (z >= low && z <= high)) return z;
  if (boundary == Boundary::reflect && high > low) {
    z = 2 * (z < low ? low : high) - z;
    // A jump so long that it meets the other wall too goes to and fro.
    if (z < low || z > high) z = low + std::abs(std::remainder(z - low, 2 * (high - low)));
  }
  return z > low ? std::min(z, high) : low;
}

Levels::Levels(const Bricks& bricks)
    : cells(bricks.ruler(2).cells), ground_max(std::numeric_limits<double>::infinity()) {
  const Description& field = bricks.field();
  const bool hybrid = field.vertical.is_hybrid();
  fixed_ = hybrid ? nullptr : &bricks.ruler(2);
  zeros_.resize(hybrid ? 0 : field.axes[2].points.size());
  ap = (hybrid ? field.vertical.ap : field.axes[2].points).data();
  b = (hybrid ? field.vertical.b : zeros_).data();
  const bool open = cells == 0 && field.wind_components == 2;  // a single level stands for any z
  top_ap = open ? 0 : ap[0];
  top_b = open ? 0 : b[0];

  constexpr double margin = 1e-3;  // so that rounding cannot make two levels meet either
  for (std::int32_t k = 0; hybrid && k < cells; ++k) {
    const double gain = b[k + 1] - b[k], crossing = (ap[k] - ap[k + 1]) / gain;
    if (gain > 0) ground_min = std::max(ground_min, crossing * (1 + margin));
    if (gain < 0) ground_max = std::min(ground_max, crossing * (1 - margin));
  }
}

std::optional<Place> Levels::locate(double z, double ground) const {
  if (fixed_) return fixed_->locate(z);
  if (!can_stand_on(ground)) return std::nullopt;
  return locate_hybrid(z, ground, 0);
}

Place Levels::locate_hybrid(double z, double ground, std::int32_t guess) const {
  if (cells == 0) return {};
  z = std::clamp(z, level(0, ground), level(cells, ground));
  const std::int32_t cell = search(z, ground, guess);
  const double low = level(cell, ground), high = level(cell + 1, ground);
  return {cell, static_cast<float>(z - low) / static_cast<float>(high - low)};
}

std::int32_t Levels::search(double z, double ground, std::int32_t guess) const {
  const std::int32_t near =
      std::clamp(guess + (level(guess + 1, ground) <= z) - (z < level(guess, ground)), 0, cells - 1);
  if (level(near, ground) <= z && z < level(near + 1, ground)) return near;
  std::int32_t first = 0;
  for (std::int32_t count = cells; count > 1;) {  // without branches, which would be mispredicted
    const std::int32_t half = count / 2;
    first = level(first + half, ground) <= z ? first + half : first;
    count -= half;
  }
  return first;
}

}  // namespace tidewright::field
