// What the Sampler does with a surface pressure.
#include <bit>
#include <cmath>
#include <limits>

#include "field/heights.hpp"
#include "field/sampler.hpp"

namespace tidewright::field {

double Sampler::ground(const Vec& position, double time) {
  float value = try_scalar(focus_.ground_variable, position, time);
  if (!std::isfinite(value)) value = static_cast<float>(scalar(focus_.ground_variable, position, time));
  value *= focus_.ground_to_z;
  return levels_.can_stand_on(value) ? value : std::numeric_limits<double>::quiet_NaN();
}

Walls Sampler::walls(const Vec& position, double time) {
  return field_.vertical.heights ? walls_by_heights(position, time) : levels_.walls(ground(position, time));
}

Sampler::Grounded Sampler::meet_ground(int count, LaneMask lanes, Vecs& positions,
                                       const Lanes<double>& times) {
  alignas(64) Lanes<double> grounds;
  Grounded grounded;
  for (lanes &= kernels_.ground(focus_, levels_, count, positions, times, grounds); lanes != 0;
       lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    const Vec position = {positions[0][lane], positions[1][lane], positions[2][lane]};
    if (!std::isfinite(position[0] + position[1] + position[2])) continue;
    const Walls here = std::isnan(grounds[lane]) ? walls(position, times[lane])
                       : focus_.heights          ? Walls{grounds[lane], focus_.heights->tops[lane]}
                                                 : levels_.walls(grounds[lane]);
    if (std::isnan(here.high)) {
      grounded.missing |= LaneMask{1} << lane;
      continue;
    }
    const double z = positions[2][lane] = confined(position[2], here, field_.vertical.top_and_bottom);
    if (z < here.low || z > here.high) grounded.left |= LaneMask{1} << lane;
  }
  return grounded;
}

// Some files have fill values where a pressure level is under the ground. Such a corner takes the
// value of the lowest level in its column that has one.
Vec Sampler::blend_above_ground(std::size_t variable, const Index& cell,
                                std::array<std::uint32_t, 2> snapshots, Corners corners) {
  const auto lowest_value = [&](std::size_t of, Index point, std::uint32_t snapshot) {
    const double ground = raw(focus_.ground_variable, point, snapshot) * focus_.ground_to_z;
    for (;; --point[2]) {
      const float value = raw(of, point, snapshot);
      const bool buried = is_buried(field_.axes[2].points[point[2]], ground);
      if (!std::isnan(value) || !buried || point[2] == 0) return value;
    }
  };
  std::array<std::array<float, 32>, 2> values{};  // four floats for each corner, x fastest
  for (int s = 0; s < 2; ++s) {
    for (int corner = 0; corner < 8; ++corner) {
      Index point = cell;
      for (int a = 0; a < 3; ++a) point[a] += corners.strides[a] != 0 ? corner >> a & 1 : 0;
      for (int c = 0; c < (variable == the_wind ? focus_.components : 1); ++c)
        values[s][4 * corner + c] = lowest_value(variable + c, point, snapshots[s]);
    }
  }
  corners.earlier = values[0].data();
  corners.later = values[1].data();
  corners.strides = {4, 8, 16};
  return blend(variable, corners);
}

}  // namespace tidewright::field
