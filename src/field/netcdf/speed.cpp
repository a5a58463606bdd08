#include "field/netcdf/speed.hpp"

#include <algorithm>
#include <cmath>

#include "field/maths.hpp"
#include "field/netcdf/reader.hpp"

namespace tidewright::field::netcdf {
namespace {

constexpr std::uint32_t slabs_sampled_max = 4;  // for each component
// Cells narrow to nothing at a pole, and a halo wide enough for them would be wasted everywhere else.
constexpr double latitude_max = 70;

double cell_width(const Axis& axis, std::size_t point) {
  const std::size_t cell = std::min(point, axis.points.size() - 2);
  return axis.points[cell + 1] - axis.points[cell];
}

double speed_max_in(const Slab& slab, const Description& field, int axis) {
  const bool on_sphere = field.radius > 0 && axis < 2;
  std::vector<float> row(slab.box.size[0]);
  double fastest = 0;
  Index point = slab.box.first;
  const auto end = [&](int a) { return slab.box.first[a] + slab.box.size[a]; };
  for (point[2] = slab.box.first[2]; point[2] < end(2); ++point[2])
    for (point[1] = slab.box.first[1]; point[1] < end(1); ++point[1]) {
      double to_axis_units = std::abs(field.variables[axis].to_grid_units);
      if (on_sphere) to_axis_units /= field.radius * maths::degree;
      if (on_sphere && axis == 0) {
        const double latitude = std::abs(field.axes[1].points[point[1]]);
        if (latitude > latitude_max && field.axes[0].period > 0) continue;
        to_axis_units /= std::cos(std::min(latitude, latitude_max) * maths::degree);
      }
      point[0] = slab.box.first[0];
      slab.cut({point, {slab.box.size[0], 1, 1}}, reinterpret_cast<std::byte*>(row.data()));
      for (const float wind : row) {
        const double speed = std::abs(wind) * to_axis_units / cell_width(field.axes[axis], point[axis]);
        if (speed > fastest) fastest = speed;  // false for NaN
        ++point[0];
      }
    }
  return fastest;
}

}  // namespace

Result<Vec> estimate_speed_max(const Description& field, std::uint32_t snapshot) {
  Vec fastest{};
  Pages pages;
  for (std::uint32_t axis = 0; axis < field.wind_components; ++axis) {
    if (field.axes[axis].points.size() < 2) continue;
    SlabKey key{0, snapshot, axis};
    const std::uint64_t slabs = Slabs(field, key).count(),
                        sampled = std::min<std::uint64_t>(slabs, slabs_sampled_max);
    for (std::uint64_t i = 0; i < sampled; ++i) {
      key.slab = static_cast<std::uint32_t>((2 * i + 1) * slabs / (2 * sampled));
      const auto read = read_slabs(field, {{key, snapshot, snapshot}}, pages);
      TW_TRY(read);
      fastest[axis] = std::max(fastest[axis], speed_max_in(*read->front(), field, static_cast<int>(axis)));
    }
  }
  return fastest;
}

}  // namespace tidewright::field::netcdf
