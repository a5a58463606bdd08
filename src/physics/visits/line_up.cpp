#include "physics/visits/line_up.hpp"

#include <emmintrin.h>

#include <numeric>

#include "physics/visits/outcomes.hpp"

namespace tidewright::physics {
namespace {

constexpr std::size_t sorted_min = 96;      // fewer hardly share a line
constexpr std::array bins_along = {32, 8};  // y and z; rows along x are not divided
constexpr int bins = bins_along[0] * bins_along[1];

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
  const __m128d low = _mm_loadu_pd(&brick.low[1]), sides = {bins_along[0], bins_along[1]},
                scale = sides / (_mm_loadu_pd(&brick.high[1]) - low);
  std::array<std::uint32_t, bins> next{};  // a counting sort
  const std::span bin_of = room_in(bins_, count);
  for (std::size_t i = 0; i < count; ++i) {
    const job::ParticleView particle(queue.particle(i));
    const __m128d along = (__m128d{particle.coordinate(1), particle.coordinate(2)} - low) * scale;
    const std::uint64_t both = _mm_cvttpd_epi32(_mm_min_pd(_mm_max_pd(along, __m128d{}), sides - 1))[0];
    const std::uint8_t bin = both + (both >> 32) * bins_along[0];
    bin_of[i] = bin;
    ++next[bin];
  }
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  for (std::size_t i = 0; i < count; ++i) order[next[bin_of[i]]++] = i;
  return queue;
}

}  // namespace tidewright::physics
