// The kernels, for any vector width. avx2.cpp and avx512.cpp each include this once, after defining:
//
//   Doubles, Floats, Ints, Words: one register of each
//   a few operations on them, whose comparisons give a bit for each lane
//   Rows, and interpolate(), which takes eight lanes from their rows to their winds
//
// A batch goes stage by stage, so that the loads of many lanes are in flight at once.
// A lane that cannot be done goes on with the rest as a NaN, and is found at the end.
// Those files are compiled for processors that a machine may lack, so all here stays local to them.
#pragma once

#include "field/kernels/aiming.hpp"
#include "field/kernels/loading.hpp"
#include "field/kernels/single_kernels.hpp"
#include "field/sphere.hpp"

namespace tidewright::field {
namespace {

// Calls take(lane, values) for each eight lanes, with the wind as the brick holds it.
template <int components, bool has_levels>
void sample(Focus& focus, int count, LaneMask moved, auto take) {
  warm_a_little(focus);
  const Loader loader(focus);
  // Where most lanes have moved, all are loaded as they are needed, which spares a loop and a second read.
  const bool loads_all = has_levels && count >= 6 && 2 * __builtin_popcountll(moved) > count;
  for (moved = loads_all ? 0 : moved; moved != 0; moved &= moved - 1) {
    if constexpr (has_levels)
      loader.load(__builtin_ctzll(moved));
    else
      loader.load_on_a_level(__builtin_ctzll(moved));
  }
  const auto load = [&](int lane) { return loader.load(lane); };
  const auto recall = [&](int lane) { return loader.recall(lane); };
  for (int lane = 0; lane < count; lane += 8) {
    __m256 values[3] = {};
    if constexpr (!has_levels)
      interpolate_on_a_level(focus.stencils, lane, values);
    else if (loads_all)
      interpolate<components>(focus.stencils, lane, load, values);
    else
      interpolate<components>(focus.stencils, lane, recall, values);
    take(lane, values);
  }
}

// Calls take(lane, wind) for each register among eight lanes, with the wind in grid units.
template <bool is_simple, int components>
void widen(const Focus& focus, int lane, const __m256 (&values)[3], auto take) {
#pragma GCC unroll 2
  for (int h = 0; h < 8 / doubles; ++h) {
    Doubles wind[3] = {widened(values[0], h), widened(values[1], h),
                       components == 3 ? widened(values[2], h) : Doubles{}};
    for (int a = 0; a < components && !is_simple; ++a) wind[a] *= focus.to_grid_units[a];
    take(lane + h * doubles, wind);
  }
}

// Adding to -0 changes no number, not even a zero's sign.
alignas(64) constexpr Vecs no_sums = [] {
  Vecs zeros;
  for (Lanes<double>& axis : zeros) axis.fill(-0.0);
  return zeros;
}();

LaneMask not_finite(const Doubles (&values)[3], int lane) {
  const Doubles zero = (values[0] + values[1] + values[2]) * 0;
  return LaneMask{~at_most(zero, zero) & ((1u << doubles) - 1)} << lane;
}

template <bool is_simple, int components, Z kind>
[[gnu::flatten]] LaneMask wind_in(Focus& focus, int count, const Vecs& at, const Lanes<double>& times,
                                  Vecs& winds) {
  const LaneMask moved = aim<is_simple, kind>(focus, count, at, &times, 0, focus.grid_latitudes);
  LaneMask undone = 0;
  const auto put = [&](int lane, const Doubles(&wind)[3]) {
    for (int a = 0; a < 3; ++a) write(&winds[a][lane], wind[a]);
    undone |= not_finite(wind, lane);
  };
  sample<components, kind != Z::single>(focus, count, moved, [&](int lane, const __m256(&values)[3]) {
    widen<is_simple, components>(focus, lane, values, put);
  });
  return first_lanes(count) & undone;
}

template <bool is_simple, int components, Z kind>
[[gnu::flatten]] LaneMask advect_in(Focus& focus, const Scheme& scheme, int count, Vecs& positions,
                                    const Lanes<double>& times, double dt) {
  const double degrees_per_metre = focus.degrees_per_metre;
  const bool foresees = is_simple && focus.warming.is_cold;
  alignas(64) Vecs sums, ahead;
  // aim() reads whole registers of floats, which may be more than sample() has written.
  for (int a = 0; a < 3 && count % width != 0; ++a)
    write(&ahead[a][(count - 1) / width * width + doubles], Doubles{});
  LaneMask undone = ~first_lanes(count);
  for (int stage = 0; stage < scheme.stages; ++stage) {
    const bool first = stage == 0, last = stage + 1 == scheme.stages;
    const bool later = first || scheme.when[stage] != scheme.when[stage - 1];
    const Vecs &probes = first ? positions : ahead, &sums_before = first ? no_sums : sums;
    const LaneMask moved = aim<is_simple, kind>(focus, count, probes, later ? &times : nullptr,
                                                dt * scheme.when[stage], focus.plain_latitudes);
    const Doubles weight = all_of(scheme.weight[stage]);
    const double reach = last ? dt / scheme.divisor : dt * scheme.when[stage + 1];
    const auto sum_up = [&](int lane, Doubles(&slope)[3], Doubles(&sum)[3]) {
      if (!is_simple && degrees_per_metre > 0)
        to_degrees(slope[0], slope[1], read<Doubles>(&probes[1][lane]), degrees_per_metre);
      // A weight is 0, 1 or 2, so its product is exact, and fusing changes nothing.
      for (int a = 0; a < 3; ++a) sum[a] = fused(weight, slope[a], read<Doubles>(&sums_before[a][lane]));
    };
    const auto look_ahead = [&](int lane, Doubles(&slope)[3]) {
      Doubles sum[3];
      sum_up(lane, slope, sum);
      for (int a = 0; a < 3; ++a) {
        write(&sums[a][lane], sum[a]);
        write(&ahead[a][lane], read<Doubles>(&positions[a][lane]) + reach * slope[a]);
      }
    };
    const auto finish = [&](int lane, Doubles(&slope)[3]) {
      Doubles sum[3], to[3];
      sum_up(lane, slope, sum);
      for (int a = 0; a < 3; ++a) to[a] = read<Doubles>(&positions[a][lane]) + reach * sum[a];
      undone |= not_finite(to, lane);
      if ((undone >> lane & first_lanes(doubles)) != 0) {
        for (int a = 0; a < 3; ++a) to[a] = chosen(undone >> lane, read<Doubles>(&positions[a][lane]), to[a]);
      }
      for (int a = 0; a < 3; ++a) write(&positions[a][lane], to[a]);
    };
    const auto take_stage = [&](auto take) {
      sample<components, kind != Z::single>(focus, count, moved, [&](int lane, const __m256(&values)[3]) {
        if (foresees) {  // two lanes of eight in each stage, so that the reads are spread out
          for (int i = 0; i < 2; ++i) warm_foreseen<kind != Z::single>(focus, lane + 2 * stage + i);
          if (last) foresee<components>(focus, lane, values, dt);
        }
        widen<is_simple, components>(focus, lane, values, take);
      });
    };
    last ? take_stage(finish) : take_stage(look_ahead);
  }
  return first_lanes(count) & undone;
}

template <bool is_simple, int components, Z kind>
[[gnu::flatten]] void scalar_in(Focus& focus, std::size_t variable, int count, const Vecs& at,
                                const Lanes<double>& times, Lanes<double>& values) {
  alignas(64) std::array<Lanes<float>, 3> parts;
  alignas(64) Lanes<float> weights;
  alignas(64) Lanes<std::uint32_t> offsets;
  const auto weight_of = [&](int lane, Places& places) { return weigh(focus, times, 0, lane, places); };
  const auto done = [&](int lane, unsigned, const Places& places, Floats weight, Floats x) {
    write(&weights[lane], weight);
    write(&parts[0][lane], Words(x) | Words(places.astray != 0));
    write(&offsets[lane], places.offset);
  };
  locate_all<is_simple, kind>(focus, count, at, focus.grid_latitudes, parts, weight_of, done);
  for (int lane = 0; lane < count; ++lane) {
    values[lane] = scalar_at(focus, variable, offsets[lane] / components, parts[0][lane], parts[1][lane],
                             kind != Z::single ? parts[2][lane] : 0, weights[lane]);
  }
}

// Runs the form of a kernel that is made for the focus's grid.
LaneMask for_grid(const Focus& focus, int count, auto kernel) {
  const auto with = [&]<int components, Z kind> {
    return focus.is_simple ? kernel.template operator()<kind != Z::hybrid, components, kind>()
                           : kernel.template operator()<false, components, kind>();
  };
  if (focus.strides[0] == 0 || focus.strides[1] == 0) return first_lanes(count);
  const bool two = focus.components == 2;
  if (focus.strides[2] == 0)
    return two && !focus.hybrid ? with.template operator()<2, Z::single>() : first_lanes(count);
  if (focus.hybrid)
    return two ? with.template operator()<2, Z::hybrid>() : with.template operator()<3, Z::hybrid>();
  return two ? with.template operator()<2, Z::fixed>() : with.template operator()<3, Z::fixed>();
}

LaneMask wind(Focus& focus, int count, const Vecs& at, const Lanes<double>& times, Vecs& winds) {
  return for_grid(focus, count, [&]<bool is_simple, int components, Z kind> {
    return wind_in<is_simple, components, kind>(focus, count, at, times, winds);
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
  return for_grid(focus, count, [&]<bool is_simple, int components, Z kind> {
    return advect_in<is_simple, components, kind>(focus, scheme, count, positions, times, dt);
  });
}

void scalar(Focus& focus, std::size_t variable, int count, const Vecs& at, const Lanes<double>& times,
            Lanes<double>& values) {
  const LaneMask undone = for_grid(focus, count, [&]<bool is_simple, int components, Z kind> {
    if (focus.slots[variable].on_surface)
      scalar_in<false, components, Z::single>(focus, variable, count, at, times, values);
    else
      scalar_in<is_simple, components, kind>(focus, variable, count, at, times, values);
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
  const auto weight_of = [&](int lane, Places& places) { return weigh(focus, times, 0, lane, places); };
  if (has_cells) find_columns(focus, count, at, focus.grid_latitudes, weight_of, footings);
  for (int lane = 0; has_cells && lane < count; lane += width) {
    const Places& places = footings[lane / width].places;
    const Floats values = ground_at(focus, lane, footings[lane / width]);
    const Words known = Words(values) | Words((places.astray != 0) | ~can_stand_on(levels, values));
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

LaneMask outside(Focus&, int count, const Vecs& at, const Vec& low, const Vec& high) {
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

constexpr Kernels vector_kernels = {blend,  wind_of_one, advect_one, scalar_of_one, wind,
                                    advect, scalar,      ground,     outside};

}  // namespace
}  // namespace tidewright::field
