#include "traversal/sweep.hpp"

#include <algorithm>
#include <cmath>

namespace tidewright::traversal {
namespace {

constexpr double cold_frame_ns = 100'000;  // at both ends, in nodes whose caches others have emptied
// In bricks that the fastest particle crosses. Longer stages save letters, but shear thins their clouds.
constexpr double stage_crossings = 16, stage_crossings_max = 32;
constexpr double stage_windows_max = 4;
constexpr double drift_learning = 0.25;  // from each task

}  // namespace

std::uint32_t stage_windows(const Kit& kit) {
  if (kit.from_files() || kit.load_ns() > cold_frame_ns) return 0;
  const job::Timeline& timeline = kit.job->timeline;
  const double crossings = std::abs(timeline.dt) * timeline.steps / kit.windows.count() /
                           std::ranges::min(kit.job->plan.grid.crossing);
  if (!(crossings > 0 && crossings <= stage_crossings_max)) return 0;
  return std::lround(std::clamp(stage_crossings / crossings, 1.0, stage_windows_max));
}

void Sweep::Centre::add(const field::Vec& offset, std::size_t bytes) {
  for (int axis = 0; axis < 3; ++axis) sum[axis] += offset[axis] * static_cast<double>(bytes);
  weight += static_cast<double>(bytes);
}

void Sweep::note_taken(field::BrickIndex brick, std::size_t bytes) { taken_.add(offset_of(brick), bytes); }

void Sweep::note_left(field::BrickIndex brick, std::size_t bytes) { left_.add(offset_of(brick), bytes); }

field::Vec Sweep::offset_of(field::BrickIndex brick) const {
  const field::Index place = bricks_.place_of(brick);
  field::Vec offset{};
  for (int axis = 0; axis < 3; ++axis) {
    const std::int32_t apart = place[axis] - middle_[axis], count = bricks_.counts()[axis];
    const bool wraps = bricks_.field().axes[axis].period > 0 && 2 * std::abs(apart) > count;
    offset[axis] = !wraps ? apart : apart > 0 ? apart - count : apart + count;
  }
  return offset;
}

double Sweep::advance_of(field::BrickIndex brick) const {
  return offset_of(brick)[axis_] * (drift_[axis_] < 0 ? -1 : 1);
}

void Sweep::learn_drift() {
  const Centre taken = std::exchange(taken_, {}), left = std::exchange(left_, {});
  if (taken.weight == 0 || left.weight == 0) return;
  for (int axis = 0; axis < 3; ++axis) {
    const double moved = left.sum[axis] / left.weight - taken.sum[axis] / taken.weight;
    drift_[axis] += drift_learning * (moved - drift_[axis]);
  }
  axis_ = std::ranges::max({0, 1, 2}, {}, [this](int axis) { return std::abs(drift_[axis]); });
}

void Sweep::survey(const Queues& queues) {
  learn_drift();
  if (queues.empty()) return;
  oldest_ = queues.begin()->first;
  const auto end = std::ranges::find_if(queues, [this](const auto& queue) {
    return queue.first.window != oldest_.window || queue.first.member != oldest_.member;
  });
  const auto fullest = std::ranges::max_element(
      queues.begin(), end, {}, [](const auto& queue) { return queue.second.particles.bytes(); });
  middle_ = bricks_.place_of(fullest->first.brick);
  rear_ = 0;
  for (auto queue = queues.begin(); queue != end; ++queue)
    rear_ = std::min(rear_, advance_of(queue->first.brick));
}

bool Sweep::defers(QueueKey key) const {
  return key.member == oldest_.member && (key.window > oldest_.window || advance_of(key.brick) > rear_);
}

}  // namespace tidewright::traversal
