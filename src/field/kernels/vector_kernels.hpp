// The kernels, for any vector width. avx2.cpp and avx512.cpp each include this once, after defining:
//
//   Doubles, Floats, Ints, Words: one register of each
//   a few operations on them, whose comparisons give a bit for each lane
//
// A lane that cannot be done goes on with the rest as a NaN, and is found at the end.
// Those files are compiled for processors that a machine may lack, so all here stays local to them.
#pragma once

#include "field/kernels/single_kernels.hpp"
#include "field/kernels/stepping.hpp"

namespace tidewright::field {
namespace {

template <int components, Z kind>
[[gnu::flatten]] LaneMask wind_in(Focus& focus, int count, const Vecs& at, const Lanes<double>& times,
                                  Vecs& winds) {
  LaneMask undone = 0;
  const ProbesFor<kind> probes{focus, at, times};
  sample_wind<components, kind>(focus, count, probes, [&](int lane, const Floats(&values)[3]) {
#pragma GCC unroll 2
    for (int h = 0; h < 2; ++h) {
      Doubles wind[3] = {};
#pragma GCC unroll 3
      for (int a = 0; a < 3; ++a) {
        if (a < components) wind[a] = half_of(values[a], h) * focus.to_grid_units[a];
        write(&winds[a][lane + h * doubles], wind[a]);
      }
      undone |= not_finite(wind, lane + h * doubles);
    }
  });
  return first_lanes(count) & undone;
}

template <int components, Z kind>
[[gnu::flatten]] void scalar_in(Focus& focus, std::size_t variable, int count, const Vecs& at,
                                const Lanes<double>& times, Lanes<double>& values) {
  const ProbesFor<kind> probes{focus, at, times};
  const auto put = [&](int lane, Floats these) {
    write(&values[lane], half_of(these, 0));
    write(&values[lane + doubles], half_of(these, 1));
  };
  if (variable < components) {
    return sample_wind<components, kind>(focus, count, probes, [&](int lane, const Floats(&wind)[3]) {
      const Ints has_gap = (wind[0] + wind[1] + wind[2]) * 0 != 0;
      put(lane, Floats(Words(wind[variable]) | Words(has_gap)));
    });
  }
  KeptScalar& kept = focus.kept_scalars[variable % focus.kept_scalars.size()];
  if (kept.variable != variable) {
    kept.variable = variable;
    for (int lane = 0; lane < lanes_max; lane += width)
      write(&kept.offsets[lane], Columns::nowhere + Words{});
  }
  const CellsOfLanes<1, kind != Z::single> cells(focus, kept.quads.data(), focus.slots[variable].start,
                                                 focus.scalar_strides);
  sample<kind, components>(focus, cells, kept.offsets, count, probes,
                           [&](int lane, const Floats(&found)[3]) { put(lane, found[0]); });
}

// Runs the form of a kernel that is made for the focus's grid.
LaneMask for_grid(const Focus& focus, int count, auto kernel) {
  if (focus.strides[0] == 0 || focus.strides[1] == 0) return first_lanes(count);
  const bool two = focus.components == 2;
  if (focus.strides[2] == 0)
    return two && !focus.hybrid ? kernel.template operator()<2, Z::single>() : first_lanes(count);
  if (focus.hybrid)
    return two ? kernel.template operator()<2, Z::hybrid>() : kernel.template operator()<3, Z::hybrid>();
  return two ? kernel.template operator()<2, Z::fixed>() : kernel.template operator()<3, Z::fixed>();
}

LaneMask wind(Focus& focus, int count, const Vecs& at, const Lanes<double>& times, Vecs& winds) {
  return for_grid(focus, count, [&]<int components, Z kind> {
    return wind_in<components, kind>(focus, count, at, times, winds);
  });
}

LaneMask advect(Focus& focus, const Scheme& scheme, int count, Vecs& positions, const Lanes<double>& times,
                double dt) {
  if (count == 1) {  // the last of a visit, often for many steps
    Vec position = {positions[0][0], positions[1][0], positions[2][0]};
    if (!advect_one(focus, scheme, position, times[0], dt)) return 1;
    for (int a = 0; a < 3; ++a) positions[a][0] = position[a];
    return 0;
  }
  return for_grid(focus, count, [&]<int components, Z kind> {
    const bool all_even =
        focus.rulers[0].even && focus.rulers[1].even && (kind != Z::fixed || focus.rulers[2].even);
    return (all_even ? advect_in<components, kind, true>
                     : advect_in<components, kind, false>)(focus, scheme, count, positions, times, dt);
  });
}

void scalar(Focus& focus, std::size_t variable, int count, const Vecs& at, const Lanes<double>& times,
            Lanes<double>& values) {
  const LaneMask undone = for_grid(focus, count, [&]<int components, Z kind> {
    if (focus.slots[variable].on_surface)
      scalar_in<components, Z::single>(focus, variable, count, at, times, values);
    else
      scalar_in<components, kind>(focus, variable, count, at, times, values);
    return LaneMask{0};
  });
  for (int lane = 0; undone != 0 && lane < count; ++lane) values[lane] = __builtin_nan("");
}

[[gnu::flatten]] LaneMask ground(Focus& focus, const Levels& levels, int count, const Vecs& at,
                                 const Lanes<double>& times, Lanes<double>& grounds) {
  const bool has_cells = focus.strides[0] != 0 && focus.strides[1] != 0;
  for (int lane = 0; !has_cells && lane < count; ++lane) grounds[lane] = __builtin_nan("");
  LaneMask inside = 0;
  Footings footings;
  const AtPositions probes{focus, at, times};
  if (has_cells) find_columns(focus, count, probes, footings);
  for (int lane = 0; has_cells && lane < count; lane += width) {
    const auto& [places, later_weight, x, y] = footings[lane / width];
    const Floats values = ground_at(focus, lane, x, y, later_weight);
    const Words known =
        Words(values) | Words(places.astray != 0) | where(~passing(can_stand_on(levels, values)));
#pragma GCC unroll 2
    for (int h = 0; h < 2; ++h) {
      const int i = lane + h * doubles;
      const Doubles here = half_of(Floats(known), h);
      const Doubles z = read<Doubles>(&at[2][i]);
      write(&grounds[i], here);
      inside |= LaneMask{at_most(levels.top(here), z) & at_most(z, here)} << i;
    }
  }
  return first_lanes(count) & ~inside;
}

[[gnu::flatten]] LaneMask outside(Focus&, int count, const Vecs& at, const Vec& low, const Vec& high) {
  LaneMask inside = 0;
  for (std::ptrdiff_t first = 0; first < count; first += 16) {
    unsigned these = 0;
#pragma GCC unroll 4
    for (int i = 0; i < 16; i += doubles) {
      auto within = no_tests_of_doubles();
#pragma GCC unroll 3
      for (int a = 0; a < 3; ++a) {
        auto x = read<Doubles>(&at[a][first + i]);
        asm("" : "+v"(x));  // or the compiler would read it twice
        within = and_between(within, all_of(low[a]), x, all_of(high[a]));
      }
      these |= passing(within) << i;
    }
    inside |= LaneMask{these} << first;
  }
  return first_lanes(count) & ~inside;
}

constexpr Kernels vector_kernels = {blend,  wind_of_one, advect_one, scalar_of_one, wind,
                                    advect, scalar,      ground,     outside};

}  // namespace
}  // namespace tidewright::field
