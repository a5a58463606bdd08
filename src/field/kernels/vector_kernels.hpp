// The kernels, for any vector width. avx2.cpp and avx512.cpp each include this once, after defining:
//
//   Doubles, Floats, Ints, Words: one register of each
//   a few operations on them, whose comparisons give a bit for each lane
//   interpolate<components, has_levels>, which takes eight lanes from their stencils to their winds
//
// A batch goes stage by stage, so that the loads of many lanes are in flight at once.
// Those files are compiled for processors that a machine may lack, so all here stays local to them.
#pragma once

#include "field/kernels/single_kernels.hpp"
#include "field/sphere.hpp"

namespace tidewright::field {
namespace {

using Four = float __attribute__((vector_size(16)));
using Eight = float __attribute__((vector_size(32)));

constexpr int doubles = sizeof(Doubles) / sizeof(double), width = 2 * doubles;
constexpr unsigned all_lanes = (1u << width) - 1;

// The cell, and the part of it, of `width` lanes along an axis that is not evenly spaced.
void locate_unevenly(const Ruler& ruler, RecentCells& recent, int lane, unsigned live, Doubles (&x)[2],
                     Words& cell, Floats& part, unsigned& good) {
  unsigned known = 0, numbers = 0;
  for (int h = 0; h < 2; ++h) {
    const int i = lane + h * doubles;
    x[h] = clamped(x[h], ruler.low, ruler.high);
    numbers |= at_most(x[h], x[h]) << h * doubles;
    known |= (at_most(read<Doubles>(&recent.low[i]), x[h]) & less(x[h], read<Doubles>(&recent.high[i])))
             << h * doubles;
  }
  good &= numbers;
  if (unsigned moved = ~known & live & numbers) {
    double values[width];
    write(values, x[0]);
    write(values + doubles, x[1]);
    for (; moved != 0; moved &= moved - 1)
      recent.find(ruler, lane + __builtin_ctz(moved), values[__builtin_ctz(moved)]);
  }
  const auto part_of = [&](int h) {
    const int i = lane + h * doubles;
    return (x[h] - read<Doubles>(&recent.low[i])) * read<Doubles>(&recent.per_width[i]);
  };
  cell = read<Words>(&recent.cell[lane]);
  part = narrowed(part_of(0), part_of(1));
}

// Ruler::locate for `width` lanes. Gives their parts, and the offsets of their cells in the brick.
// Returns those of the live lanes that the brick holds.
template <bool is_simple, bool has_levels>
unsigned locate(Focus& focus, const Vecs& at, int lane, unsigned live, Words& offset) {
  unsigned good = live;
#pragma GCC unroll 3
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = focus.rulers[a];
    Doubles x[2] = {read<Doubles>(&at[a][lane]), read<Doubles>(&at[a][lane + doubles])};
    if (a == 2 && !has_levels) return good & (at_most(x[0], x[0]) | at_most(x[1], x[1]) << doubles);
    if (!is_simple && a == 1 && focus.degrees_per_metre > 0) {
      const Doubles south = all_of(focus.plain_latitudes[0]), north = all_of(focus.plain_latitudes[1]);
      good &= (at_most(south, x[0]) & at_most(x[0], north)) | (at_most(south, x[1]) & at_most(x[1], north))
                                                                  << doubles;
    }
    if (!is_simple && ruler.turn > 0) {
      for (Doubles& half : x) half = ruler.centred(half);
    }
    Words cell;
    Floats part;
    if (is_simple || ruler.even) {
      for (Doubles& half : x) half = half * ruler.scale + ruler.offset;
      if (focus.at_wall[a]) {
        for (Doubles& half : x) half = clamped(half, ruler.fixed_min, ruler.fixed_max);
      }
      const auto [upper, lower] = words_of(x[0], x[1]);
      cell = upper - static_cast<unsigned>(fixed_point_upper_word + focus.first[a]);
      part = __builtin_convertvector(Ints(lower >> 1), Floats) * 0x1p-31f;
    } else {
      locate_unevenly(ruler, focus.recent[a], lane, live, x, cell, part, good);
      cell -= static_cast<unsigned>(focus.first[a]);
    }
    if (!is_simple && ruler.turn > 0 && ruler.periodic) {  // a cell before the box is a very large number
      const auto period = static_cast<unsigned>(ruler.cells);
      cell = least(cell, least(cell + period, cell - period));
    }
    good = lanes_below(good, cell, focus.cells[a]);
    offset += cell * static_cast<unsigned>(focus.strides[a]);
    write(&focus.stencils.parts[a][lane], part);
  }
  return good;
}

// Loads the lanes' cells from the brick, and interpolates them in time. A corner and its neighbour
// along x are adjacent, so one load takes both.
template <bool has_levels>
void load_cells(Focus& focus, LaneMask lanes) {
  using Row = std::conditional_t<has_levels, Eight, Four>;
  constexpr int row_floats = sizeof(Row) / sizeof(float), levels = has_levels ? 2 : 1;
  Stencils& stencils = focus.stencils;
  const float *const earlier = focus.earlier, *const later = focus.later;
  const std::size_t dy = focus.strides[1], dz = focus.strides[2];
  for (; lanes != 0; lanes &= lanes - 1) {
    const std::size_t lane = __builtin_ctzll(lanes), corner = std::size_t{stencils.offsets[lane]} - 1;
    const Row weight = stencils.later_weights[lane] - Row{};
    const auto now = [&](std::size_t at) {
      return lerp(read<Row>(earlier + corner + at), read<Row>(later + corner + at), weight);
    };
#pragma GCC unroll 2
    for (int level = 0; level < levels; ++level) {
      const Row row = now(level * dz), rise = now(level * dz + dy) - row;
      write(&stencils.rows[(lane * levels + level) * row_floats], row);
      write(&stencils.rises[(lane * levels + level) * row_floats], rise);
    }
  }
}

// A few lines at a time, so that they arrive while the arithmetic goes on.
void warm_a_little(Focus& focus) {
  constexpr int line_floats = 16, lines = 8;
  if (focus.floats_warmed >= focus.floats_to_warm) return;
  for (int line = 0; line < lines; ++line) {
    _mm_prefetch(focus.earlier + focus.floats_warmed + line * line_floats, _MM_HINT_T1);
    _mm_prefetch(focus.later + focus.floats_warmed + line * line_floats, _MM_HINT_T1);
  }
  focus.floats_warmed += lines * line_floats;
}

// Makes the stencils those of `at`, and of `times` + `ahead`; or of their last times, if `times` is null.
// Returns the lanes for which it could.
template <bool is_simple, bool has_levels>
LaneMask aim(Focus& focus, int count, const Vecs& at, const Lanes<double>* times, double ahead) {
  Stencils& stencils = focus.stencils;
  const LaneMask live = first_lanes(count);
  LaneMask aimed = 0, moved = 0;
  for (int lane = 0; lane < count; lane += width) {
    Words offset = Words{} + 1;
    unsigned good = locate<is_simple, has_levels>(focus, at, lane, live >> lane & all_lanes, offset),
             changed = 0;
    if (times) {
      const auto weight_of = [&](int i) {
        return (read<Doubles>(&(*times)[i]) + ahead - focus.earlier_time) * focus.per_duration;
      };
      const Floats weight = narrowed(weight_of(lane), weight_of(lane + doubles));
      good &= lanes_between(weight, -time_weight_slack, 1 + time_weight_slack);
      changed = differing(Words(weight), read<Words>(&stencils.later_weights[lane]));
      write(&stencils.later_weights[lane], weight);
    }
    changed |= differing(offset, read<Words>(&stencils.offsets[lane]));
    write(&stencils.offsets[lane], only(good, offset));
    aimed |= LaneMask{good} << lane;
    moved |= LaneMask{changed} << lane;
  }
  load_cells<has_levels>(focus, aimed & moved);
  warm_a_little(focus);
  return aimed;
}

// Calls take(lane, wind) for each register of lanes, with the wind in grid units.
template <bool is_simple, int components, bool has_levels>
void sample(const Focus& focus, int count, auto take) {
  for (int lane = 0; lane < count; lane += 8) {
    __m256 values[3] = {};
    interpolate<components, has_levels>(focus.stencils, lane, values);
#pragma GCC unroll 2
    for (int h = 0; h < 8 / doubles; ++h) {
      Doubles wind[3] = {widened(values[0], h), widened(values[1], h),
                         components == 3 ? widened(values[2], h) : Doubles{}};
      for (int a = 0; a < components && !is_simple; ++a) wind[a] *= focus.to_grid_units[a];
      take(lane + h * doubles, wind);
    }
  }
}

LaneMask not_finite(const Doubles (&values)[3], int lane) {
  const Doubles zero = (values[0] + values[1] + values[2]) * 0;
  return LaneMask{~at_most(zero, zero) & ((1u << doubles) - 1)} << lane;
}

template <bool is_simple, int components, bool has_levels>
[[gnu::flatten]] LaneMask wind_in(Focus& focus, int count, const Vecs& at, const Lanes<double>& times,
                                  Vecs& winds) {
  LaneMask done = aim<is_simple, has_levels>(focus, count, at, &times, 0);
  sample<is_simple, components, has_levels>(focus, count, [&](int lane, const Doubles(&wind)[3]) {
    for (int a = 0; a < 3; ++a) write(&winds[a][lane], wind[a]);
    done &= ~not_finite(wind, lane);
  });
  return first_lanes(count) & ~done;
}

template <bool is_simple, int components, bool has_levels>
[[gnu::flatten]] LaneMask advect_in(Focus& focus, const Scheme& scheme, int count, Vecs& positions,
                                    const Lanes<double>& times, double dt) {
  const double degrees_per_metre = focus.degrees_per_metre;
  alignas(64) Vecs sums, ahead;
  // aim() reads whole registers of floats, which may be more than sample() has written.
  for (int a = 0; a < 3 && count % width != 0; ++a)
    write(&ahead[a][(count - 1) / width * width + doubles], Doubles{});
  LaneMask done = first_lanes(count);
  for (int stage = 0; stage < scheme.stages; ++stage) {
    const bool first = stage == 0, last = stage + 1 == scheme.stages;
    const bool later = first || scheme.when[stage] != scheme.when[stage - 1];
    const Vecs& probes = first ? positions : ahead;
    done &=
        aim<is_simple, has_levels>(focus, count, probes, later ? &times : nullptr, dt * scheme.when[stage]);
    const double weight = scheme.weight[stage],
                 reach = last ? dt / scheme.divisor : dt * scheme.when[stage + 1];
    sample<is_simple, components, has_levels>(focus, count, [&](int lane, Doubles(&slope)[3]) {
      if (!is_simple && degrees_per_metre > 0) {
        to_degrees(slope[0], slope[1], read<Doubles>(&probes[1][lane]), degrees_per_metre);
      }
      Doubles from[3], sum[3];
      for (int a = 0; a < 3; ++a) {
        from[a] = read<Doubles>(&positions[a][lane]);
        // A weight is 0, 1 or 2, so its product is exact, and fusing changes nothing.
        sum[a] = first ? weight * slope[a] : fused(all_of(weight), slope[a], read<Doubles>(&sums[a][lane]));
      }
      if (last) {
        const Doubles to[3] = {from[0] + reach * sum[0], from[1] + reach * sum[1], from[2] + reach * sum[2]};
        done &= ~not_finite(to, lane);
        for (int a = 0; a < 3; ++a) write(&positions[a][lane], chosen(done >> lane, to[a], from[a]));
      } else {
        for (int a = 0; a < 3; ++a) write(&sums[a][lane], sum[a]);
        for (int a = 0; a < 3; ++a) write(&ahead[a][lane], from[a] + reach * slope[a]);
      }
    });
  }
  return first_lanes(count) & ~done;
}

// Runs the form of a kernel that is made for the focus's grid.
LaneMask for_grid(const Focus& focus, int count, auto kernel) {
  const auto with = [&]<int components, bool has_levels> {
    return focus.is_simple ? kernel.template operator()<true, components, has_levels>()
                           : kernel.template operator()<false, components, has_levels>();
  };
  if (focus.strides[0] == 0 || focus.strides[1] == 0) return first_lanes(count);
  if (focus.strides[2] == 0)
    return focus.components == 2 ? with.template operator()<2, false>() : first_lanes(count);
  return focus.components == 2 ? with.template operator()<2, true>() : with.template operator()<3, true>();
}

LaneMask wind(Focus& focus, int count, const Vecs& at, const Lanes<double>& times, Vecs& winds) {
  return for_grid(focus, count, [&]<bool is_simple, int components, bool has_levels> {
    return wind_in<is_simple, components, has_levels>(focus, count, at, times, winds);
  });
}

LaneMask advect(Focus& focus, const Scheme& scheme, int count, Vecs& positions, const Lanes<double>& times,
                double dt) {
  return for_grid(focus, count, [&]<bool is_simple, int components, bool has_levels> {
    return advect_in<is_simple, components, has_levels>(focus, scheme, count, positions, times, dt);
  });
}

LaneMask outside(int count, const Vecs& at, const Vec& low, const Vec& high) {
  LaneMask inside = 0;
  for (int lane = 0; lane < count; lane += doubles) {
    unsigned within = all_lanes;
#pragma GCC unroll 3
    for (int a = 0; a < 3; ++a) {
      const Doubles x = read<Doubles>(&at[a][lane]);
      within &= at_most(all_of(low[a]), x) & at_most(x, all_of(high[a]));
    }
    inside |= LaneMask{within} << lane;
  }
  return first_lanes(count) & ~inside;
}

constexpr Kernels vector_kernels = {blend, wind_of_one, advect_one, wind, advect, outside};

}  // namespace
}  // namespace tidewright::field
