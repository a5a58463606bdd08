#include "field/netcdf/layout.hpp"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "base/arithmetic.hpp"

namespace tidewright::field::netcdf {
namespace {

// Large enough to pay for opening the file, and small enough to deal a snapshot evenly to a few nodes.
constexpr std::size_t slab_values_wanted = 2400 * KiB / sizeof(float);
// HDF5 reads no less than this at a time.
constexpr std::size_t range_values_min = 64 * KiB / sizeof(float);
// A variable without levels is the same at all of them.
constexpr std::int32_t every_level = 1 << 30;

// The size of equal pieces of `whole`, if none may be larger than `most`.
std::size_t even_share(std::size_t whole, std::size_t most) {
  return divide_up(whole, divide_up(whole, most));
}

}  // namespace

Layout choose_layout(const Array& array, std::array<std::int8_t, 4> dimension) {
  std::vector<std::size_t> shape = array.chunk_shape();
  for (std::size_t& size : shape) size = std::max<std::size_t>(size, 1);
  const auto values = [&] {
    return std::reduce(shape.begin(), shape.end(), std::size_t{1}, std::multiplies{});
  };
  const int time = dimension[3];

  // A plain chunk can be read in part. Cutting its slowest dimensions leaves one range of the file.
  if (!array.filtered()) {
    if (time >= 0) shape[time] = 1;
    for (std::size_t& size : shape)
      size = even_share(size, std::max<std::size_t>(slab_values_wanted / (values() / size), 1));
  }
  // Small chunks are joined, also along the slowest dimensions first, so that each fills one range of memory.
  for (int d = 0; d < std::ssize(shape); ++d) {
    if (d == time) continue;
    const std::size_t chunks = divide_up(std::max<std::size_t>(array.dimensions[d].length, 1), shape[d]);
    shape[d] *= even_share(chunks, std::max<std::size_t>(slab_values_wanted / values(), 1));
  }

  Layout layout{dimension};
  for (int a = 0; a < 3; ++a) {
    const bool spans = dimension[a] >= 0 && array.dimensions[dimension[a]].length > 1;
    layout.slab[a] = spans ? static_cast<std::int32_t>(shape[dimension[a]]) : every_level;
    if (!spans) layout.dimension[a] = -1;
  }
  if (time >= 0) layout.slab_snapshots = static_cast<std::uint32_t>(shape[time]);
  return layout;
}

void cut_into_bands(Description& field) {
  if (field.files.compressed) return;
  const auto points = [&](int a) { return field.axes[a].points.size(); };
  const std::size_t rows = std::min(divide_up(range_values_min, points(0)), points(1));
  const std::size_t levels =
      even_share(points(2), std::max<std::size_t>(2 * slab_values_wanted / (rows * points(0)), 1));
  for (Layout& layout : field.files.layouts) {
    const auto [x, y, z, time] = layout.dimension;
    if (z < 0 || y < z || x < y || std::cmp_less(layout.slab[0], points(0))) continue;
    layout.slab[1] = static_cast<std::int32_t>(rows);
    layout.slab[2] = static_cast<std::int32_t>(levels);
  }
}

}  // namespace tidewright::field::netcdf
