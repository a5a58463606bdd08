#include "sim/scale/coarse_wind.hpp"

#include <algorithm>

namespace tidewright::sim {
namespace {

constexpr std::size_t recent_max = 192;

struct Between {
  std::size_t low, high;
  float share;

  float of(const auto& value_at) const { return (1 - share) * value_at(low) + share * value_at(high); }
};

std::vector<Between> locate(const std::vector<double>& coarse, std::span<const double> points) {
  std::vector<Between> places;
  for (const double point : points) {
    const std::size_t high = std::lower_bound(coarse.begin(), coarse.end() - 1, point) - coarse.begin();
    const std::size_t low = high - std::min<std::size_t>(high, 1);
    const double share = high == low ? 0 : (point - coarse[low]) / (coarse[high] - coarse[low]);
    places.push_back({low, high, static_cast<float>(std::min(share, 1.0))});
  }
  return places;
}

}  // namespace

const std::vector<float>& CoarseWind::whole(field::SlabKey key) {
  key.slab = key.member = 0;  // all members have the first one's wind, so that few are kept
  for (const auto& [its, values] : recent_)
    if (its == key) return values;
  if (recent_.size() == recent_max) recent_.pop_back();
  const std::size_t row = coarse_.axes[0].points.size(), level = row * coarse_.axes[1].points.size();
  std::vector<float>& values = recent_.emplace_front(key, level * coarse_.axes[2].points.size()).second;
  for (const std::uint32_t count = field::Slabs(coarse_, key).count(); key.slab < count; ++key.slab) {
    const field::SharedSlab slab = read_(key);
    const auto [x, y, z] = slab->box.first;
    auto* first = reinterpret_cast<std::byte*>(&values[x + y * row + z * level]);
    slab->cut(slab->box, {first, row * sizeof(float), level * sizeof(float)});
  }
  return values;
}

field::Slab CoarseWind::slab(const field::Description& fine, field::SlabKey key) {
  const std::scoped_lock lock(mutex_);
  const std::vector<float>& from = whole(key);
  const field::Box box = field::Slabs(fine, key).box(key.slab);
  std::array<std::vector<Between>, 3> places;
  for (int axis = 0; axis < 3; ++axis)
    places[axis] = locate(coarse_.axes[axis].points,
                          std::span(fine.axes[axis].points).subspan(box.first[axis], box.size[axis]));

  const std::size_t row = coarse_.axes[0].points.size(), level = row * coarse_.axes[1].points.size();
  const auto values = std::make_shared<std::vector<float>>();
  values->reserve(box.points());
  for (const Between z : places[2])
    for (const Between y : places[1])
      for (const Between x : places[0])
        values->push_back(z.of([&](std::size_t k) {
          return y.of([&](std::size_t j) {
            return x.of([&](std::size_t i) { return from[i + j * row + k * level]; });
          });
        }));
  return {.box = box,
          .values = {values, values->data()},
          .strides = {1, box.size[0], std::ptrdiff_t{box.size[0]} * box.size[1]}};
}

}  // namespace tidewright::sim
