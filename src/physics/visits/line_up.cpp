#include "physics/visits/line_up.hpp"

#include <numeric>

#include "job/particle.hpp"

namespace tidewright::physics {
namespace {

constexpr std::size_t sorted_min = 96;           // fewer hardly share a line
constexpr field::Index bins_along = {1, 32, 8};  // rows along x are not divided
constexpr int bins = bins_along[1] * bins_along[2];

}  // namespace

void LineUp::begin(ByteView particles, const field::Edges::Interior& brick) {
  const std::size_t count = particles.size() / particle_bytes_;
  particles_ = particles;
  order_.resize(count);
  next_ = order_.data();
  if (count < sorted_min) return std::iota(order_.begin(), order_.end(), 0);

  field::Vec scale;
  for (int a = 0; a < 3; ++a) scale[a] = bins_along[a] / (brick.high[a] - brick.low[a]);
  std::array<std::uint32_t, bins> next{};  // a counting sort
  bins_.resize(count);
  std::uint8_t* const bin_of = bins_.data();
  const field::Vec low = brick.low;
  for (std::size_t i = 0, bytes = particle_bytes_; i < count; ++i) {
    const std::byte* position = &particles[i * bytes + offsetof(job::ParticleHeader, position)];
    int bin = 0;
#pragma GCC unroll 3
    for (int a = 2; a > 0; --a) {
      const double along = std::max(0.0, (load<double>(position + a * sizeof(double)) - low[a]) * scale[a]);
      bin = bin * bins_along[a] + static_cast<int>(std::min<double>(along, bins_along[a] - 1));
    }
    bin_of[i] = bin;
    ++next[bin];
  }
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  for (std::size_t i = 0; i < count; ++i) order_[next[bin_of[i]]++] = i;
}

}  // namespace tidewright::physics
