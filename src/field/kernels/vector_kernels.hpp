// The kernels, for any vector width. avx2.cpp and avx512.cpp each include this once, after defining:
//
//   Doubles, Floats, Ints, Words: one register of each
//   a few operations on them, whose comparisons give a bit for each lane
//   gather<components, has_levels>, which interpolates eight lanes
//
// A batch goes stage by stage, so that the loads of many lanes are in flight at once.
// Those files are compiled for processors that a machine may lack, so all here stays local to them.
#pragma once

#include "field/sphere.hpp"

namespace tidewright::field {
namespace {

constexpr int doubles = sizeof(Doubles) / sizeof(double), width = 2 * doubles;
constexpr unsigned all_lanes = (1u << width) - 1;

// The cell, and the part of it, of `width` lanes along an axis that is not evenly spaced.
[[gnu::always_inline]] inline void locate_unevenly(const Ruler& ruler, RecentCells& recent, int lane,
                                                   unsigned live, Doubles (&x)[2], Words& cell, Floats& part,
                                                   unsigned& good) {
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

// Ruler::locate for `width` lanes. Returns those that the focus holds; the others get a harmless offset.
[[gnu::always_inline]] inline unsigned locate(Focus& focus, const Vecs& at, int lane, unsigned live,
                                              Stencils& out) {
  Words offset{};
  unsigned good = all_lanes;
#pragma GCC unroll 3
  for (int a = 0; a < 3; ++a) {
    const Ruler& ruler = focus.rulers[a];
    Doubles x[2] = {read<Doubles>(&at[a][lane]), read<Doubles>(&at[a][lane + doubles])};
    if (a == 2 && ruler.cells == 0) {
      good &= at_most(x[0], x[0]) | at_most(x[1], x[1]) << doubles;
      break;
    }
    if (a == 1 && focus.degrees_per_metre > 0) {
      const Doubles south = all_of(focus.plain_latitudes[0]), north = all_of(focus.plain_latitudes[1]);
      good &= (at_most(south, x[0]) & at_most(x[0], north)) | (at_most(south, x[1]) & at_most(x[1], north))
                                                                  << doubles;
    }
    if (ruler.turn > 0) {
      for (Doubles& half : x) half = ruler.centred(half);
    }
    Words cell;
    Floats part;
    if (ruler.even) {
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
    // Cells before the box have wrapped round to large numbers.
    const auto period = static_cast<unsigned>(ruler.cells);
    if (ruler.turn > 0 && ruler.periodic) cell = least(cell, least(cell + period, cell - period));
    good &= lanes_below(cell, focus.cells[a]);
    offset += cell * static_cast<unsigned>(focus.strides[a]);
    write(&out.parts[a][lane], part);
  }
  write(&out.offsets[lane], only(good, offset));
  return good;
}

[[gnu::always_inline]] inline unsigned weigh_times(const Focus& focus, const Lanes<double>& times,
                                                   double ahead, int lane, Stencils& out) {
  const auto weight_of = [&](int i) {
    return (read<Doubles>(&times[i]) + ahead - focus.earlier_time) * focus.per_duration;
  };
  const Floats weight = narrowed(weight_of(lane), weight_of(lane + doubles));
  write(&out.later_weights[lane], weight);
  return lanes_between(weight, -time_weight_slack, 1 + time_weight_slack);
}

// Calls take(lane, wind) for each register of lanes, with the wind in grid units.
template <int components, bool has_levels>
[[gnu::always_inline]] inline void sample(const Focus& focus, const Stencils& stencils, int count,
                                          auto take) {
  const bool converts =
      focus.to_grid_units[0] != 1 || focus.to_grid_units[1] != 1 || focus.to_grid_units[2] != 1;
  const Rows rows(focus);
  for (int lane = 0; lane < count; lane += 8) {
    __m256 values[3] = {};
    gather<components, has_levels>(rows, stencils, lane, values);
#pragma GCC unroll 2
    for (int h = 0; h < 8 / doubles; ++h) {
      Doubles wind[3] = {widened(values[0], h), widened(values[1], h), widened(values[2], h)};
      if (converts) {
        for (int a = 0; a < 3; ++a) wind[a] *= focus.to_grid_units[a];
      }
      take(lane + h * doubles, wind);
    }
  }
}

[[gnu::always_inline]] inline LaneMask not_numbers(const Doubles (&values)[3], int lane) {
  const Doubles sum = values[0] + values[1] + values[2];
  return LaneMask{~at_most(sum, sum) & ((1u << doubles) - 1)} << lane;
}

template <int components, bool has_levels>
[[gnu::flatten]] LaneMask wind_in(Focus& focus, int count, const Vecs& at, const Lanes<double>& times,
                                  Vecs& winds) {
  const LaneMask live = first_lanes(count);
  Stencils stencils;
  LaneMask done = 0;
  for (int lane = 0; lane < count; lane += width) {
    const unsigned good = locate(focus, at, lane, live >> lane & all_lanes, stencils);
    done |= LaneMask{good & weigh_times(focus, times, 0, lane, stencils)} << lane;
  }
  sample<components, has_levels>(focus, stencils, count, [&](int lane, const Doubles(&wind)[3]) {
    for (int a = 0; a < 3; ++a) write(&winds[a][lane], wind[a]);
    done &= ~not_numbers(wind, lane);
  });
  return live & ~done;
}

template <int components, bool has_levels>
[[gnu::flatten]] LaneMask advect_in(Focus& focus, const Scheme& scheme, int count, const Vecs& from,
                                    const Lanes<double>& times, double dt, Vecs& to) {
  const LaneMask live = first_lanes(count);
  const double degrees_per_metre = focus.degrees_per_metre;
  Stencils stencils;
  alignas(64) Vecs sums;
  LaneMask undone = 0;
  for (int stage = 0; stage < scheme.stages; ++stage) {
    const bool first = stage == 0, last = stage + 1 == scheme.stages;
    const bool later = first || scheme.when[stage] != scheme.when[stage - 1];
    const Vecs& probes = first ? from : to;
    for (int lane = 0; lane < count; lane += width) {
      unsigned good = locate(focus, probes, lane, live >> lane & all_lanes, stencils);
      if (later) good &= weigh_times(focus, times, dt * scheme.when[stage], lane, stencils);
      undone |= LaneMask{good ^ all_lanes} << lane;
    }
    const double weight = scheme.weight[stage],
                 reach = last ? dt / scheme.divisor : dt * scheme.when[stage + 1];
    sample<components, has_levels>(focus, stencils, count, [&](int lane, Doubles(&slope)[3]) {
      if (degrees_per_metre > 0)
        to_degrees(slope[0], slope[1], read<Doubles>(&probes[1][lane]), degrees_per_metre);
      Doubles next[3];
#pragma GCC unroll 3
      for (int a = 0; a < 3; ++a) {
        Doubles sum = weight * slope[a];
        if (!first) sum = read<Doubles>(&sums[a][lane]) + sum;
        write(&sums[a][lane], sum);
        next[a] = read<Doubles>(&from[a][lane]) + reach * (last ? sum : slope[a]);
        write(&to[a][lane], next[a]);
      }
      if (last) undone |= not_numbers(next, lane);
    });
  }
  return undone & live;
}

// Runs a kernel that is made for the focus's layout.
LaneMask for_layout(const Focus& focus, int count, auto kernel) {
  if (focus.strides[0] == 0 || focus.strides[1] == 0) return first_lanes(count);
  if (focus.strides[2] == 0) {
    return focus.components == 2 ? kernel.template operator()<2, false>() : first_lanes(count);
  }
  return focus.components == 2 ? kernel.template operator()<2, true>()
                               : kernel.template operator()<3, true>();
}

LaneMask wind(Focus& focus, int count, const Vecs& at, const Lanes<double>& times, Vecs& winds) {
  return for_layout(focus, count, [&]<int components, bool has_levels> {
    return wind_in<components, has_levels>(focus, count, at, times, winds);
  });
}

LaneMask advect(Focus& focus, const Scheme& scheme, int count, const Vecs& from, const Lanes<double>& times,
                double dt, Vecs& to) {
  return for_layout(focus, count, [&]<int components, bool has_levels> {
    return advect_in<components, has_levels>(focus, scheme, count, from, times, dt, to);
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

Blend blend(const Corners& c) {
  const auto [dx, dy, dz] = c.strides;
  const auto line = [&](const float* at) {
    return lerp(_mm_loadu_ps(at), _mm_loadu_ps(at + dy), _mm_set1_ps(c.parts[1]));
  };
  const auto face = [&](const float* at) {
    return dz == 0 ? line(at) : lerp(line(at), line(at + dz), _mm_set1_ps(c.parts[2]));
  };
  const auto now = [&](int at) {
    return lerp(face(c.earlier + at), face(c.later + at), _mm_set1_ps(c.later_weight));
  };
  Blend values;
  write(values.data(), lerp(now(0), now(dx), _mm_set1_ps(c.parts[0])));
  return values;
}

constexpr Kernels vector_kernels = {blend, wind, advect, outside};

}  // namespace
}  // namespace tidewright::field
