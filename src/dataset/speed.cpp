#include "dataset/speed.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "dataset/parallel.hpp"
#include "dataset/source.hpp"
#include "field/grids/locator.hpp"
#include "field/maths.hpp"

namespace tidewright::dataset {
namespace {

using field::Axis, field::Description, field::Index, field::Slab, field::SlabKey;
namespace maths = field::maths;

constexpr std::uint32_t slabs_sampled_max = 32;  // for each component
constexpr std::uint64_t bytes_sampled_max = 8 * MiB;
constexpr std::size_t local_threads_max = 8, remote_threads_max = 32;
// Cells narrow to nothing at a pole, and a halo wide enough for them would be wasted everywhere else.
constexpr double latitude_max = 70;

double cell_width(const Axis& axis, std::size_t point) {
  const std::size_t cell = std::min(point, axis.points.size() - 2);
  return axis.points[cell + 1] - axis.points[cell];
}

double speed_max_on_rings(const Slab& slab, const Description& field, int axis) {
  constexpr std::int32_t cells_apart = 7;  // neighbours are much alike
  std::vector<float> column(slab.box.size[2]);
  double fastest = 0;
  for (std::int32_t cell = slab.box.first[0]; cell < slab.box.first[0] + slab.box.size[0];
       cell += cells_apart) {
    Index point{0, field.rings->point_of(cell).row, slab.box.first[2]};
    double to_axis_units = std::abs(field.variables[axis].to_grid_units);
    if (axis < 2) to_axis_units /= field.radius * maths::degree;
    if (axis == 0)
      to_axis_units /=
          std::cos(std::min(std::abs(field.axes[1].points[point[1]]), latitude_max) * maths::degree);
    slab.cut({{cell, 0, point[2]}, {1, 1, slab.box.size[2]}}, reinterpret_cast<std::byte*>(column.data()));
    for (const float wind : column) {
      fastest =
          std::fmax(fastest, std::abs(wind) * to_axis_units / cell_width(field.axes[axis], point[axis]));
      ++point[2];
    }
  }
  return fastest;
}

double speed_max_in(const Slab& slab, const Description& field, int axis) {
  if (field.rings) return speed_max_on_rings(slab, field, axis);
  const bool on_sphere = field.radius > 0 && axis < 2 && !field.mesh;
  std::vector<float> row(slab.box.size[0]);
  double fastest = 0;
  Index point = slab.box.first;
  const auto end = [&](int a) { return slab.box.first[a] + slab.box.size[a]; };
  for (point[2] = slab.box.first[2]; point[2] < end(2); ++point[2])
    for (point[1] = slab.box.first[1]; point[1] < end(1); ++point[1]) {
      double to_axis_units = std::abs(field.variables[axis].to_grid_units);
      if (field.mesh && axis < 2) to_axis_units /= field::Locator::of(field).usual_widths()[axis];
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

Result<field::Vec> estimate_speed_max(platform::Objects& objects, const Description& field,
                                      std::uint32_t snapshot) {
  const Dataset dataset({std::shared_ptr<void>(), &field}, piece_scratch_bytes_max);
  std::map<SlabKey, std::vector<SlabKey>> by_piece;  // so that none is decoded twice
  for (std::uint32_t axis = 0; axis < field.wind_components; ++axis) {
    if (field.axes[axis].points.size() < 2) continue;
    const field::Slabs slabs(field, {0, snapshot, axis});
    const std::uint64_t count = slabs.count(), affordable = bytes_sampled_max / slabs.usual_bytes();
    const std::uint64_t sampled =
        std::min(count, std::clamp<std::uint64_t>(affordable, 2, slabs_sampled_max));
    for (std::uint64_t i = 0; i < sampled; ++i) {
      const SlabKey key{0, snapshot, axis, static_cast<std::uint32_t>((2 * i + 1) * count / (2 * sampled))};
      by_piece[field::Slabs(field, key).together().front()].push_back(key);
    }
  }
  Pages pages;
  const auto speed_in = [&](std::span<const SlabKey> keys) -> Result<double> {
    const auto read = dataset.read(objects, keys, pages);
    TW_TRY(read);
    double speed = 0;
    for (const field::SharedSlab& slab : *read)
      speed = std::max(speed, speed_max_in(*slab, field, static_cast<int>(keys[0].variable)));
    return speed;
  };
  const std::vector pieces(by_piece.begin(), by_piece.end());
  std::vector<double> speeds(pieces.size());
  std::size_t scratch = 1;
  for (const auto& [leader, keys] : pieces) scratch = std::max(scratch, dataset.scratch_bytes(leader));
  const auto sample = [&](std::size_t i) {
    return speed_in(pieces[i].second).map([&](double speed) { speeds[i] = speed; });
  };
  const std::size_t threads_max =
      platform::is_url(field.files.files.front().object.path) ? remote_threads_max : local_threads_max;
  TW_TRY(try_in_parallel(pieces.size(), std::min(threads_max, all_scratch_bytes_max / scratch), sample, 1));
  field::Vec fastest{};
  for (std::size_t i = 0; i < pieces.size(); ++i) {
    double& along = fastest[pieces[i].second[0].variable];
    along = std::max(along, speeds[i]);
  }
  return fastest;
}

}  // namespace tidewright::dataset
