// Each lane's cell of wind, from the brick to the lane and from there to a sample. A part of
// vector_kernels.hpp.
//
// A lane keeps its cell for both snapshots, and loads another only when it leaves it. The cell lies in quads
// of four floats, so that replacing it takes 12 stores and not 48. A register holds one quad of every fourth
// lane, and no shuffle crosses a quad. With "next" meaning along x, the quads at one y and time are:
//
//   three components:  (u, v, w, next u) at the lower z; the same at the upper; (next v, next w) at both
//   two:               (u, v, next u, next v) at each z
//   a scalar:          (value, next value) at both
#pragma once

#include "field/kernels/registers.hpp"

namespace tidewright::field {
namespace {

// A scalar has one component.
template <int components, bool has_levels>
class CellsOfLanes {
 public:
  CellsOfLanes(const Focus& focus, float* kept, std::size_t start, const Index& strides)
      : kept_(kept),
        earlier_(focus.earlier + start),
        later_(focus.later + start),
        dy_(strides[1]),
        dz_(strides[2]) {}

  void load(std::size_t lane, std::size_t offset) const {
    const float *earlier = earlier_ + offset, *later = later_ + offset;
    float* const to = kept_ + starts[lane];
    asm("" : "+r"(earlier), "+r"(later));  // so that each row is one of these and a fixed index
#pragma GCC unroll 2
    for (int y = 0; y < 2; ++y) {
      if constexpr (components == 3) {
        __m256 rows[2][2];  // earlier, or the rise to the later; by z
#pragma GCC unroll 2
        for (int z = 0; z < 2; ++z) {
          rows[0][z] = _mm256_loadu_ps(earlier + (y * dy_ + z * dz_));
          asm("" : "+x"(rows[0][z]));  // or the compiler would read it twice
          rows[1][z] = _mm256_loadu_ps(later + (y * dy_ + z * dz_)) - rows[0][z];
        }
#pragma GCC unroll 2
        for (int side = 0; side < 2; ++side) {
          const auto& [lower, upper] = rows[side];
          write(to + place_of(y, side, 0), _mm256_castps256_ps128(lower));
          write(to + place_of(y, side, 1), _mm256_castps256_ps128(upper));
          write(to + place_of(y, side, 2), _mm256_extractf128_ps(_mm256_shuffle_ps(lower, upper, 0x44), 1));
        }
        continue;
      }
#pragma GCC unroll 2
      for (int q = 0; q < quads; ++q) {
        __m128 before = quad_at(earlier + y * dy_, q);
        asm("" : "+x"(before));
        write(to + place_of(y, 0, q), before);
        write(to + place_of(y, 1, q), quad_at(later + y * dy_, q) - before);
      }
    }
  }

  // For `width` lanes: along time, y, z and x, as Kernels::blend does.
  void blend(std::ptrdiff_t lane, Floats x, Floats y, Floats z, Floats later_weight,
             Floats (&wind)[3]) const {
    Floats four[4], rest[4];
    const auto take = [&]<int j> {
      const float* const from = kept_ + (lane * 4 + std::ptrdiff_t{j} * width) * 4 * quads;
      const auto spread = [](Floats values) { return mixed<0x55 * j>(values, values); };
      const auto now = [&](int row, int q) {
        return fused(spread(later_weight), read<Floats>(from + place_of(row, 1, q)),
                     read<Floats>(from + place_of(row, 0, q)));
      };
      const auto line = [&](int q) { return lerp(now(0, q), now(1, q), spread(y)); };
      four[j] = quads > 1 ? lerp(line(0), line(1), spread(z)) : line(0);
      if constexpr (components == 3) rest[j] = line(2);
    };
    take.template operator()<0>(), take.template operator()<1>();
    take.template operator()<2>(), take.template operator()<3>();
    const Floats front[2] = {mixed<0x44>(four[0], four[1]), mixed<0x44>(four[2], four[3])};
    const Floats back[2] = {mixed<0xee>(four[0], four[1]), mixed<0xee>(four[2], four[3])};
    const auto even = [](const Floats(&pairs)[2]) { return mixed<0x88>(pairs[0], pairs[1]); };
    const auto odd = [](const Floats(&pairs)[2]) { return mixed<0xdd>(pairs[0], pairs[1]); };
    if constexpr (components == 3) {
      const Floats next[2] = {
          lerp(mixed<0x44>(rest[0], rest[1]), mixed<0xee>(rest[0], rest[1]), mixed<0x50>(z, z)),
          lerp(mixed<0x44>(rest[2], rest[3]), mixed<0xee>(rest[2], rest[3]), mixed<0xfa>(z, z))};
      wind[0] = lerp(even(front), odd(back), x);
      wind[1] = lerp(odd(front), even(next), x);
      wind[2] = lerp(even(back), odd(next), x);
    } else if constexpr (components == 1) {
      wind[0] = has_levels ? lerp(lerp(even(front), even(back), z), lerp(odd(front), odd(back), z), x)
                           : lerp(even(front), odd(front), x);
    } else {
      wind[0] = lerp(even(front), even(back), x);
      wind[1] = lerp(odd(front), odd(back), x);
      wind[2] = Floats{};
    }
  }

 private:
  static constexpr int quads = has_levels ? components : 1;
  // Registers lie by [lane / width][lane % 4][y][earlier, or rise to the later][quad].
  static constexpr std::ptrdiff_t place_of(int y, int side, int quad) {
    return std::ptrdiff_t{(2 * y + side) * quads + quad} * width;
  }
  static constexpr Lanes<std::uint16_t> starts = [] {
    Lanes<std::uint16_t> all{};
    for (int lane = 0; lane < lanes_max; ++lane)
      all[lane] = (lane / width * 4 + lane % 4) * 4 * quads * width + lane % width / 4 * 4;
    return all;
  }();

  __m128 quad_at(const float* corner, int quad) const {
    if (components > 1) return _mm_loadu_ps(corner + quad * dz_);
    const auto lower = __m128(_mm_loadu_si64(corner));
    return has_levels ? _mm_loadh_pi(lower, reinterpret_cast<const __m64*>(corner + dz_)) : lower;
  }

  float* kept_;
  const float *earlier_, *later_;
  std::size_t dy_, dz_;
};

// A few lines at a time, so that they arrive while the arithmetic goes on. Some lane is at `offset`.
void warm_a_little(Focus& focus, std::size_t offset) {
  constexpr std::size_t line_floats = 16, lines = 8;
  Warming& warming = focus.warming;
  if (warming.floats_done >= warming.floats) return;
  // Particles come level by level, and a large brick would push its own first levels out of the cache.
  constexpr std::size_t ahead_min = 1 << 16;
  const std::size_t levels = 2 * static_cast<std::size_t>(focus.strides[2]),
                    ahead = levels > ahead_min ? levels : ahead_min;
  if (const std::size_t due = offset + ahead; due > warming.floats_due) warming.floats_due = due;
  if (warming.floats_done >= warming.floats_due) return;
  for (std::size_t line = 0; line < lines; ++line) {
    _mm_prefetch(focus.earlier + warming.floats_done + line * line_floats, _MM_HINT_T1);
    _mm_prefetch(focus.later + warming.floats_done + line * line_floats, _MM_HINT_T1);
  }
  warming.floats_done += lines * line_floats;
}

// Samples where `probes` say, and calls take(lane, values) for each `width` lanes. `offsets` are those of the
// cells that are kept, and count `per_point` floats for each of the cells' own.
// Each of its three loops takes the whole batch, so that the loads of many lanes are in flight at once.
template <Z kind, int per_point>
void sample(Focus& focus, const auto& cells, Lanes<std::uint32_t>& kept, int count, auto& probes, auto take) {
  struct {
    Floats x, y, z, later_weight;
  } parts[lanes_max / width];
  LaneMask moved = 0;
  locate_all<kind>(focus, count, probes, [&](int lane, unsigned live, const Footing& at, Floats z) {
    moved |= replace(kept, lane, live, at.places.offset);
    parts[lane / width] = {at.x_or_nan(), at.y, z, at.later_weight};
  });
  warm_a_little(focus, kept[0]);
  for (; moved != 0; moved &= moved - 1)
    cells.load(__builtin_ctzll(moved), kept[__builtin_ctzll(moved)] / per_point);
  for (int lane = 0; lane < count; lane += width) {
    const auto& [x, y, z, later_weight] = parts[lane / width];
    Floats wind[3];
    cells.blend(lane, x, y, z, later_weight, wind);
    take(lane, wind);
  }
}

// As the brick holds it.
template <int components, Z kind>
void sample_wind(Focus& focus, int count, auto& probes, auto take) {
  const CellsOfLanes<components, kind != Z::single> cells(focus, focus.kept.quads.data(), 0, focus.strides);
  sample<kind, 1>(focus, cells, focus.kept.offsets, count, probes, take);
}

}  // namespace
}  // namespace tidewright::field
