// The vertical coordinate: from z to a place among the levels, and where the top and bottom are.
// It is given the ground under a position, and knows nothing of x and y.
#pragma once

#include <optional>
#include <tidewright/detail/maths.hpp>

#include "field/brick.hpp"

namespace tidewright::field {

struct Walls {
  double low, high;
};

// Where a step that ends at z is put. With Boundary::leave it stays where it is.
double confined(double z, Walls walls, Boundary boundary);

// Whether a level is under the ground, as far as the packing of the files' values lets one tell.
[[gnu::always_inline]] inline bool is_buried(double z, double ground) { return z >= ground * (1 - 1e-4); }

// `ground` is the surface pressure in z's units. Hybrid levels are placed in floats, as values are
// interpolated. The vector kernels repeat locate() from these members.
struct Levels {
  // It refers to the bricks, which must outlive it.
  explicit Levels(const Bricks& bricks);

  // Above the first level or below the last, the place is at that level. Only hybrid levels need the
  // ground, and give nothing unless they can_stand_on() it.
  std::optional<Place> locate(double z, double ground) const;
  [[gnu::always_inline]] double z_of(std::int32_t level, double ground) const {
    return fixed_ ? fixed_->point(level) : ap[level] + b[level] * ground;
  }
  // Where z is a pressure: the logarithm of the lowest level's over this level's.
  [[gnu::always_inline]] double ascent(std::int32_t level, double ground) const {
    return level == cells ? 0
           : fixed_       ? ascents_[level]
                          : detail::log(z_of(cells, ground) / z_of(level, ground));
  }
  // The cell of z, give or take one by rounding, on a ground that they can stand on.
  [[gnu::always_inline]] std::int32_t cell_of(double z, double ground) const {
    if (fixed_) return fixed_->locate(z).cell;
    const auto here = static_cast<float>(ground), wanted = static_cast<float>(z);
    using Four = float __attribute__((vector_size(16)));
    decltype(Four{} < 0) counts{};  // a comparison that holds is -1
    for (std::size_t k = 0; k < ap.size(); k += 4)
      counts -=
          Four{ap[k], ap[k + 1], ap[k + 2], ap[k + 3]} + Four{b[k], b[k + 1], b[k + 2], b[k + 3]} * here <=
          wanted;
    return std::clamp(counts[0] + counts[1] + counts[2] + counts[3] - 1, 0, cells - 1);
  }
  // False for a fill value, and for a pressure so odd that levels would cross.
  [[gnu::always_inline]] bool can_stand_on(double ground) const {
    return ground > ground_min && ground < ground_max;
  }
  template <class Real>
  [[gnu::always_inline]] Real top(Real ground) const {
    return top_ap + top_b * ground;
  }
  Walls walls(double ground) const { return {std::min(top(ground), ground), ground}; }

  // The rest is for hybrid levels. No result depends on a `guess`, which is any cell.
  [[gnu::always_inline]] float level(std::int32_t k, float ground) const {
    return __builtin_fmaf(b[k], ground, ap[k]);
  }
  [[gnu::always_inline]] Place locate_hybrid(double position, float ground, std::int32_t guess) const {
    if (cells == 0) return {};
    const float z = std::clamp(static_cast<float>(position), level(0, ground), level(cells, ground));
    const std::int32_t cell = search(z, ground, guess);
    const float low = level(cell, ground);
    return {cell, (z - low) / (level(cell + 1, ground) - low)};
  }
  [[gnu::always_inline]] std::int32_t search(float z, float ground, std::int32_t guess) const {
    const std::int32_t near = guess + (level(guess + 1, ground) <= z) - (z < level(guess, ground));
    if (near >= 0 && near < cells && level(near, ground) <= z && z < level(near + 1, ground)) return near;
    std::int32_t first = 0;
    for (std::int32_t count = cells; count > 1;) {  // without branches, which would be mispredicted
      const std::int32_t half = count / 2;
      first = level(first + half, ground) <= z ? first + half : first;
      count -= half;
    }
    return first;
  }

  static constexpr std::size_t padded_to = 16;
  std::vector<float> ap, b;  // padded to a multiple of that, with levels at infinity
  std::int32_t cells;
  double top_ap, top_b;
  float ground_min = 0, ground_max;

 private:
  const Ruler* fixed_;           // null for hybrid levels
  std::vector<double> ascents_;  // of fixed levels, if the field has altitudes
};

}  // namespace tidewright::field
