#include "physics/visits/line_up.hpp"

#include <emmintrin.h>

#include <cmath>
#include <numeric>

#include "physics/visits/outcomes.hpp"

namespace tidewright::physics {
namespace {

constexpr std::size_t sorted_min = 96;  // fewer hardly share a line
constexpr int bins = 256;

// Along y and z. Rows along x are not divided.
struct Sorting {
  __m128d sides;
  std::array<std::uint32_t, 2> strides;
};
constexpr Sorting by_levels = {{32, 8}, {1, 32}};
// Where bricks are whole columns, a row's particles also share its ground.
constexpr Sorting by_rows = {{16, 16}, {16, 1}};

// A brick has no bounds along z where the field has a ground, and none at all on a mesh.
bool has_bounds(const field::Edges::Interior& brick, int axis) {
  const double span = brick.high[axis] - brick.low[axis];
  return span >= 0 && std::isfinite(span);
}

// The brick's, or else that of a few of its particles.
std::array<double, 2> range_along(int axis, const LineUp::Queue& queue, const field::Edges::Interior& brick) {
  if (has_bounds(brick, axis)) return {brick.low[axis], brick.high[axis]};
  double low = INFINITY, high = -INFINITY;
  for (std::size_t i = 0; i < queue.size(); i += queue.size() / 32) {
    const double x = job::ParticleView(queue.particle(i)).coordinate(axis);
    low = std::min(low, x), high = std::max(high, x);
  }
  return {low, high};
}

}  // namespace

// Its order is still to be written.
LineUp::Queue LineUp::unordered(ByteView particles) {
  const std::size_t count = particles.size() / particle_bytes_;
  const std::span order = room_in(order_, count + prefetched_ahead);
  std::ranges::fill(order.subspan(count), 0);
  Queue queue;
  queue.particles_ = particles.data(), queue.particle_bytes_ = particle_bytes_;
  queue.begin_ = queue.next_ = order.data(), queue.end_ = order.data() + count;
  return queue;
}

LineUp::Queue LineUp::as_they_lie(ByteView particles) {
  const Queue queue = unordered(particles);
  std::iota(order_.data(), order_.data() + queue.size(), 0);
  return queue;
}

LineUp::Queue LineUp::of(ByteView particles, const field::Edges::Interior& brick) {
  const std::size_t count = particles.size() / particle_bytes_;
  if (count < sorted_min) return as_they_lie(particles);
  const Queue queue = unordered(particles);
  std::uint32_t* const order = order_.data();

  // Along y and z at once.
  const auto [sides, strides] = has_bounds(brick, 2) ? by_levels : by_rows;
  const auto [south, north] = range_along(1, queue, brick);
  const auto [lowest, highest] = range_along(2, queue, brick);
  const __m128d low = {south, lowest}, scale = sides / (__m128d{north, highest} - low);
  std::array<std::uint32_t, bins> next{};  // a counting sort
  const std::span bin_of = room_in(bins_, count);
  for (std::size_t i = 0; i < count; ++i) {
    const job::ParticleView particle(queue.particle(i));
    const __m128d along = (__m128d{particle.coordinate(1), particle.coordinate(2)} - low) * scale;
    const std::uint64_t both = _mm_cvttpd_epi32(_mm_min_pd(_mm_max_pd(along, __m128d{}), sides - 1))[0];
    const std::uint8_t bin = both * strides[0] + (both >> 32) * strides[1];
    bin_of[i] = bin;
    ++next[bin];
  }
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  for (std::size_t i = 0; i < count; ++i) order[next[bin_of[i]]++] = i;
  return queue;
}

}  // namespace tidewright::physics
