// From the brick to the stencils, and into the cache before that. A part of vector_kernels.hpp.
#pragma once

#include "field/kernels/registers.hpp"

namespace tidewright::field {
namespace {

using Four = float __attribute__((vector_size(16)));

// Loads lanes' cells from the brick, and interpolates them in time. A corner and its neighbour
// along x are adjacent, so one load takes both.
class Loader {
 public:
  explicit Loader(Focus& focus)
      : stencils_(focus.stencils),
        earlier_(focus.earlier),
        later_(focus.later),
        dy_(focus.strides[1]),
        dz_(focus.strides[2]) {}

  // Returns the rows at the lane's y.
  Rows load(std::size_t lane) const {
    const float *earlier = earlier_ + stencils_.offsets[lane], *later = later_ + stencils_.offsets[lane];
    const float weight = stencils_.later_weights[lane], y = stencils_.parts[1][lane];
    const auto now = [&](std::size_t at) {
      const Rows before = rows_at(earlier + at, earlier + at + dz_);
      return fused(weight, rows_at(later + at, later + at + dz_) - before, before);
    };
    const Rows rows = now(0), rises = now(dy_) - rows;
    write(&stencils_.rows[16 * lane], rows);
    write(&stencils_.rises[16 * lane], rises);
    return fused(y, rises, rows);
  }
  Rows recall(std::size_t lane) const {
    return fused(stencils_.parts[1][lane], rows_at(&stencils_.rises[16 * lane]),
                 rows_at(&stencils_.rows[16 * lane]));
  }
  void load_on_a_level(std::size_t lane) const {
    const std::size_t corner = stencils_.offsets[lane];
    const Four weight = stencils_.later_weights[lane] - Four{};
    const auto now = [&](std::size_t at) {
      return lerp(read_once<Four>(earlier_ + at), read<Four>(later_ + at), weight);
    };
    const Four row = now(corner), rise = now(corner + dy_) - row;
    write(&stencils_.rows[4 * lane], row);
    write(&stencils_.rises[4 * lane], rise);
  }

 private:
  Stencils& stencils_;
  const float *earlier_, *later_;
  std::size_t dy_, dz_;
};

// A few lines at a time, so that they arrive while the arithmetic goes on.
void warm_a_little(Focus& focus) {
  constexpr int line_floats = 16, lines = 8;
  Warming& warming = focus.warming;
  if (!warming.is_cold || !warming.is_whole) return;
  for (int line = 0; line < lines; ++line) {
    _mm_prefetch(focus.earlier + warming.floats_done + line * line_floats, _MM_HINT_T1);
    _mm_prefetch(focus.later + warming.floats_done + line * line_floats, _MM_HINT_T1);
  }
  warming.floats_done += lines * line_floats;
  warming.is_cold = warming.floats_done < warming.floats;
}

// Guesses where eight lanes will be a few steps on, on a simple grid. A bad guess costs only time.
template <int components>
void foresee(Focus& focus, int lane, const __m256 (&wind)[3], double dt) {
  constexpr double steps_ahead = 4;
  __m256 floats = _mm256_set1_ps(components);  // to the middle of a row
  for (int a = 0; a < components; ++a) {
    const __m256 reach = _mm256_set1_ps(static_cast<float>(steps_ahead * dt * focus.rulers[a].scale));
    const __m256 cells = _mm256_fmadd_ps(wind[a], reach, read<__m256>(&focus.stencils.parts[a][lane]));
    floats =
        _mm256_fmadd_ps(_mm256_floor_ps(cells), _mm256_set1_ps(static_cast<float>(focus.strides[a])), floats);
  }
  using Offsets = std::uint32_t __attribute__((vector_size(32)));
  const Offsets offsets = read<Offsets>(&focus.stencils.offsets[lane]) + Offsets(_mm256_cvttps_epi32(floats));
  write(&focus.warming.offsets_soon[lane], offsets < focus.warming.floats ? offsets : 0);
}

// Inlined by force: GCC takes a function that only prefetches for one that does nothing.
template <bool has_levels>
[[gnu::always_inline]] inline void warm_foreseen(const Focus& focus, int lane) {
  const std::size_t offset = focus.warming.offsets_soon[lane], dy = focus.strides[1], dz = focus.strides[2];
  for (const float* corner : {focus.earlier + offset, focus.later + offset}) {
    for (int level = 0; level < (has_levels ? 2 : 1); ++level) {
      _mm_prefetch(corner + level * dz, _MM_HINT_T1);
      _mm_prefetch(corner + level * dz + dy, _MM_HINT_T1);
    }
  }
}

}  // namespace
}  // namespace tidewright::field
