#include "field/levels.hpp"

#include <cmath>
#include <limits>

#include "base/arithmetic.hpp"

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
    : cells(bricks.ruler(2).cells), ground_max(std::numeric_limits<float>::infinity()) {
  const Description& field = bricks.field();
  const Vertical& vertical = field.vertical;
  fixed_ = vertical.is_hybrid() ? nullptr : &bricks.ruler(2);
  top_ap = fixed_ ? fixed_->low : vertical.ap[0];
  top_b = fixed_ ? 0 : vertical.b[0];
  ap.assign(vertical.ap.begin(), vertical.ap.end());
  b.assign(vertical.b.begin(), vertical.b.end());
  ap.resize(divide_up(ap.size(), padded_to) * padded_to, std::numeric_limits<float>::infinity());
  b.resize(ap.size());
  for (std::int32_t k = 0; fixed_ && vertical.has_altitudes() && k < cells; ++k)
    ascents_.push_back(detail::log(z_of(cells, 0) / z_of(k, 0)));

  constexpr float margin = 0.01;  // so that rounding cannot make two levels meet either
  for (std::int32_t k = 0; !fixed_ && k < cells; ++k) {
    const float gain = b[k + 1] - b[k], crossing = (ap[k] - ap[k + 1]) / gain;
    if (gain > 0) ground_min = std::max(ground_min, crossing * (1 + margin));
    if (gain < 0) ground_max = std::min(ground_max, crossing * (1 - margin));
  }
}

std::optional<Place> Levels::locate(double z, double ground) const {
  if (fixed_) return fixed_->locate(z);
  if (!can_stand_on(ground)) return std::nullopt;
  return locate_hybrid(z, static_cast<float>(ground), 0);
}

}  // namespace tidewright::field
