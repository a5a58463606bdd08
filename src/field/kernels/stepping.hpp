// step_on_axes() for a batch, operation for operation. A part of vector_kernels.hpp.
#pragma once

#include "field/kernels/aiming.hpp"
#include "field/kernels/cells.hpp"
#include "field/step_on_axes.hpp"

namespace tidewright::field {
namespace {

// `width` lanes on their way through a step.
struct Path {
  Words cell[3];  // where they began, counted in the brick's box,
  Floats part[3];
  Floats latitude, z;  // and as coordinates
  Words astray;
  Floats later_weight, secant;
  Floats slope[3], first_slope[3], sum[3];
};

template <int a>
void begin_along(const Focus& focus, const Vecs& from, int lane, Path& path) {
  const Ruler& ruler = focus.rulers[a];
  if (!ruler.even) return;
  Doubles x[2] = {read<Doubles>(&from[a][lane]), read<Doubles>(&from[a][lane + doubles])};
  for (Doubles& half : x) half = (ruler.turn > 0 ? ruler.centred(half) : half) * ruler.scale + ruler.offset;
  const auto [upper, lower] = words_of(x[0], x[1]);
  const Words size = upper - (fixed_point_upper_word - first_cell_max + 1);
  path.astray |= size ^ least(size, 2 * first_cell_max - 2 + Words{});
  path.cell[a] = upper - read<Words>(focus.spans[a].origin.data());
  if (ruler.periodic) path.cell[a] = wrapped(path.cell[a], focus.spans[a]);
  path.part[a] = __builtin_convertvector(Ints(lower >> 1), Floats) * 0x1p-31f;
}

// Probes, as locate_all() takes them, for one stage.
struct AtStage {
  Focus& focus;
  const Vecs& from;
  const Lanes<double>* times;  // null, if they are those of the stage before
  double seconds;
  Path* paths;
  Reach reach{focus, seconds};

  Floats begin(int lane, Places& places) {
    Path& path = paths[lane / width];
    places.astray = path.astray;
    if (times) path.later_weight = weigh(focus, *times, seconds, lane, places);
    if (focus.degrees_per_metre > 0) {
      const Floats latitude = fused(path.slope[1], reach.units[1] - Floats{}, path.latitude);
      places.astray |= Words(~((latitude > static_cast<float>(focus.plain_latitudes[0])) &
                               (latitude < static_cast<float>(focus.plain_latitudes[1]))));
      path.secant = 1 / float_cosine(latitude, [](Floats a, Floats b, Floats c) { return fused(a, b, c); });
    }
    return path.later_weight;
  }

  template <int a>
  Floats locate(int lane, unsigned live, Places& places) {
    const Path& path = paths[lane / width];
    const Ruler& ruler = focus.rulers[a];
    if (!ruler.even) {
      const Floats ahead = path.slope[a] * reach.units[a];
      Doubles x[2] = {read<Doubles>(&from[a][lane]) + half_of(ahead, 0),
                      read<Doubles>(&from[a][lane + doubles]) + half_of(ahead, 1)};
      return locate_coordinates<a>(focus, x, lane, live, places);
    }
    const Span& span = focus.spans[a];
    const Floats ahead = fused(path.slope[a], reach.cells[a] - Floats{}, path.part[a]),
                 whole = floor_of(ahead);
    Floats part = ahead - whole;
    Words cell = path.cell[a] + Words(truncated(whole));
    if (differing(cell, least(cell, read<Words>(span.last.data()))) == 0) [[likely]] {
      places.offset += cell * read<Words>(span.stride.data());
      return part;
    }
    if (ruler.periodic) {
      cell = wrapped(cell, span);
    } else if (ruler.turn == 0) {
      const Ints low = -focus.first[a] + Ints{}, high = low + (ruler.cells - 1);
      places.astray |= Words(~(Floats(Words(ahead) & 0x7fffffff) < cells_ahead_max));
      part = Ints(cell) < low ? Floats{} : Ints(cell) > high ? 1 - Floats{} : part;
      cell = Words(Ints(cell) < low ? low : Ints(cell) > high ? high : Ints(cell));
    }
    places.add(cell, span);
    return part;
  }

  Floats z(int lane) const {
    return fused(paths[lane / width].slope[2], reach.units[2] - Floats{}, paths[lane / width].z);
  }
};

LaneMask not_finite(const Doubles (&values)[3], int lane) {
  const Doubles zero = (values[0] + values[1] + values[2]) * 0;
  return LaneMask{~at_most(zero, zero) & ((1u << doubles) - 1)} << lane;
}

template <int components, Z kind>
[[gnu::flatten]] LaneMask advect_in(Focus& focus, const Scheme& scheme, int count, Vecs& positions,
                                    const Lanes<double>& times, double dt) {
  if (!(__builtin_fabs(dt) < focus.float_step_max)) return first_lanes(count);
  Path paths[lanes_max / width];
  for (int lane = 0; lane < count; lane += width) {
    Path& path = paths[lane / width];
    path.astray = Words{};
    begin_along<0>(focus, positions, lane, path);
    begin_along<1>(focus, positions, lane, path);
    if constexpr (kind == Z::fixed) begin_along<2>(focus, positions, lane, path);
    if constexpr (kind == Z::hybrid) path.z = narrowed(positions[2], lane);
    path.latitude = narrowed(positions[1], lane);
#pragma GCC unroll 3
    for (int a = 0; a < 3; ++a) path.slope[a] = path.sum[a] = Floats{};
  }

  for (int stage = 0; stage < scheme.stages; ++stage) {
    const bool is_later = stage == 0 || scheme.when[stage] != scheme.when[stage - 1];
    AtStage probes{focus, positions, is_later ? &times : nullptr, dt * scheme.when[stage], paths};
    const Floats weight = static_cast<float>(scheme.weight[stage]) - Floats{};
    const bool on_sphere = focus.degrees_per_metre > 0;
    sample_wind<components, kind>(focus, count, probes, [&](int lane, Floats(&slope)[3]) {
      Path& path = paths[lane / width];
      if (on_sphere) slope[0] *= path.secant;
#pragma GCC unroll 3
      for (int a = 0; a < components; ++a) {
        path.slope[a] = slope[a];
        if (stage == 0)
          path.first_slope[a] = slope[a];
        else
          path.sum[a] = fused(weight, slope[a] - path.first_slope[a], path.sum[a]);
      }
    });
  }

  LaneMask undone = ~first_lanes(count);
  double whole[3], shared[3];
  for (int a = 0; a < 3; ++a) whole[a] = dt * focus.units_per_wind[a], shared[a] = whole[a] / scheme.divisor;
  for (int lane = 0; lane < count; lane += width) {
    const Path& path = paths[lane / width];
#pragma GCC unroll 2
    for (int h = 0; h < 2; ++h) {
      const int i = lane + h * doubles;
      Doubles from[3], to[3];
#pragma GCC unroll 3
      for (int a = 0; a < 3; ++a) {
        to[a] = from[a] = read<Doubles>(&positions[a][i]);
        if (a < components)
          to[a] +=
              fused(half_of(path.first_slope[a], h), all_of(whole[a]), half_of(path.sum[a], h) * shared[a]);
      }
      undone |= not_finite(to, i);
#pragma GCC unroll 3
      for (int a = 0; a < components; ++a) write(&positions[a][i], chosen(undone >> i, from[a], to[a]));
    }
  }
  return first_lanes(count) & undone;
}

}  // namespace
}  // namespace tidewright::field
