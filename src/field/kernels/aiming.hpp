// From a batch's positions to cells and weights. A part of vector_kernels.hpp.
#pragma once

#include "field/kernels/registers.hpp"

namespace tidewright::field {
namespace {

constexpr int doubles = sizeof(Doubles) / sizeof(double), width = 2 * doubles;
constexpr unsigned all_lanes = (1u << width) - 1;

// How z is located. Each kernel is compiled once for each of these.
enum class Z { single, fixed, hybrid };

// Where `width` lanes are in the brick. Any offset is safe to read.
struct Places {
  Words offset{};
  Words astray{};  // not 0 for a lane that is not where its offset says
};

// The cell, and the part of it, of `width` lanes along an axis that is not evenly spaced.
void locate_unevenly(const Ruler& ruler, RecentCells& recent, int lane, unsigned live, Doubles (&x)[2],
                     Words& cell, Floats& part) {
  unsigned moved = 0;  // never a NaN, whose part will be one too
  for (int h = 0; h < 2; ++h) {
    const int i = lane + h * doubles;
    x[h] = clamped(x[h], all_of(ruler.low), all_of(ruler.high));
    moved |= (less(x[h], read<Doubles>(&recent.low[i])) | at_most(read<Doubles>(&recent.high[i]), x[h]))
             << h * doubles;
  }
  if (moved &= live; moved != 0) [[unlikely]] {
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

// Ruler::locate for `width` lanes along one axis. Adds to their places, and returns their parts.
template <bool is_simple, int a>
Floats locate(Focus& focus, const Vecs& at, int lane, unsigned live, Places& places) {
  const Ruler& ruler = focus.rulers[a];
  const Span& span = focus.spans[a];
  Doubles x[2] = {read<Doubles>(&at[a][lane]), read<Doubles>(&at[a][lane + doubles])};
  if (!is_simple && ruler.turn > 0) {
    for (Doubles& half : x) half = ruler.centred(half);
  }
  Words cell;
  Floats part;
  if (is_simple || ruler.even) {
    for (Doubles& half : x) half = half * ruler.scale + ruler.offset;
    if (focus.at_wall[a]) {
      for (Doubles& half : x) half = clamped(half, all_of(ruler.fixed_min), all_of(ruler.fixed_max));
    }
    const auto [upper, lower] = words_of(x[0], x[1]);
    cell = upper;
    part = __builtin_convertvector(Ints(lower >> 1), Floats) * 0x1p-31f;
  } else {
    locate_unevenly(ruler, focus.recent[a], lane, live, x, cell, part);
  }
  cell -= read<Words>(span.origin.data());
  if (!is_simple && ruler.turn > 0 && ruler.periodic) {  // a cell before the box is a very large number
    const Words period = read<Words>(span.period.data());
    cell = least(cell, least(cell + period, cell - period));
  }
  const Words inside = least(cell, read<Words>(span.last.data()));
  places.astray |= cell ^ inside;
  places.offset += inside * read<Words>(span.stride.data());
  return part;
}

void keep_within(const std::array<double, 2>& latitudes, const Vecs& at, int lane, Places& places) {
  const auto beyond = [&](int i) {
    const Doubles latitude = read<Doubles>(&at[1][i]);
    return less(latitude, all_of(latitudes[0])) | less(all_of(latitudes[1]), latitude);
  };
  if (const unsigned polar = beyond(lane) | beyond(lane + doubles) << doubles; polar != 0) [[unlikely]]
    places.astray |= where(polar);
}

// The surface pressure of `width` lanes that have been located along x and y alone.
Floats ground_at(Focus& focus, int lane, unsigned live, Words offset, Floats x, Floats y,
                 Floats later_weight) {
  Columns& columns = focus.columns;
  unsigned moved = differing(offset, read<Words>(&columns.offsets[lane])) & live;
  for (; moved != 0; moved &= moved - 1) {
    const int i = __builtin_ctz(moved);
    const std::uint32_t first = columns.offsets[lane + i] = offset[i];
    const std::size_t at =
        focus.slots[focus.ground_variable].start + (focus.components == 3 ? first / 3 : first / 2);
    for (int corner = 0; corner < 4; ++corner) {
      const std::size_t point = at + corner % 2 + corner / 2 * std::size_t(focus.scalar_strides[1]);
      columns.grounds[0][corner][lane + i] = focus.earlier[point];
      columns.grounds[1][corner][lane + i] = focus.later[point];
    }
  }
  const auto now = [&](int corner) -> Floats {
    return lerp(read<Floats>(&columns.grounds[0][corner][lane]),
                read<Floats>(&columns.grounds[1][corner][lane]), later_weight);
  };
  return lerp(lerp(now(0), now(2), y), lerp(now(1), now(3), y), x);
}

unsigned can_stand_on(const Levels& levels, Doubles ground) {
  return less(all_of(levels.ground_min), ground) & less(ground, all_of(levels.ground_max));
}

// Levels::locate for `width` lanes on hybrid levels. Adds to their places, and returns their parts.
Floats locate_in_columns(Focus& focus, const Vecs& at, int lane, unsigned live, Floats grounds,
                         Places& places) {
  const Levels& levels = *focus.hybrid;
  Columns& columns = focus.columns;
  Doubles ground[2], z[2], low[2], high[2];
  const auto recall_cell = [&](int h) {
    const int i = lane + h * doubles;
    low[h] = read<Doubles>(&columns.ap[0][i]) + read<Doubles>(&columns.b[0][i]) * ground[h];
    high[h] = read<Doubles>(&columns.ap[1][i]) + read<Doubles>(&columns.b[1][i]) * ground[h];
  };
  unsigned sound = 0, moved = 0;  // never a NaN, whose part will be one too
#pragma GCC unroll 2
  for (int h = 0; h < 2; ++h) {
    ground[h] = half_of(grounds, h) * focus.ground_to_z;
    const Doubles lowest = levels.level(levels.cells, ground[h]);
    z[h] = clamped(read<Doubles>(&at[2][lane + h * doubles]), levels.level(0, ground[h]), lowest);
    recall_cell(h);
    sound |= can_stand_on(levels, ground[h]) << h * doubles;
    moved |= (less(z[h], low[h]) | (at_most(high[h], z[h]) & less(high[h], lowest))) << h * doubles;
  }
  if (sound != all_lanes) [[unlikely]]
    places.astray |= where(~sound);
  if (moved &= live & sound; moved != 0) [[unlikely]] {
    double zs[width], bottoms[width];
    for (int h = 0; h < 2; ++h) {
      write(zs + h * doubles, z[h]);
      write(bottoms + h * doubles, ground[h]);
    }
    for (; moved != 0; moved &= moved - 1) {
      const int i = __builtin_ctz(moved);
      columns.find_level(levels, lane + i, zs[i], bottoms[i]);
    }
    recall_cell(0);
    recall_cell(1);
  }
  places.offset += read<Words>(&columns.cell[lane]) * read<Words>(focus.spans[2].stride.data());
  return narrowed(z[0] - low[0], z[1] - low[1]) / narrowed(high[0] - low[0], high[1] - low[1]);
}

// Locates `width` lanes along every axis. Writes their parts along y and z, and returns those along x.
template <bool is_simple, Z kind>
Floats locate_all(Focus& focus, const Vecs& at, int lane, unsigned live, Floats later_weight,
                  const std::array<double, 2>& latitudes, std::array<Lanes<float>, 3>& parts,
                  Places& places) {
  if (!is_simple && focus.degrees_per_metre > 0) keep_within(latitudes, at, lane, places);
  const Floats x = locate<is_simple, 0>(focus, at, lane, live, places);
  const Floats y = locate<is_simple, 1>(focus, at, lane, live, places);
  write(&parts[1][lane], y);
  if constexpr (kind == Z::hybrid) {
    const Floats grounds = ground_at(focus, lane, live, places.offset, x, y, later_weight);
    write(&parts[2][lane], locate_in_columns(focus, at, lane, live, grounds, places));
  } else if constexpr (kind == Z::fixed) {
    write(&parts[2][lane], locate<is_simple, 2>(focus, at, lane, live, places));
  } else {
    const auto numbers = [&](int i) { return at_most(read<Doubles>(&at[2][i]), read<Doubles>(&at[2][i])); };
    places.astray |= where(~(numbers(lane) | numbers(lane + doubles) << doubles));
  }
  return x;
}

// The weights of the later snapshot, for `width` lanes.
Floats weigh(const Focus& focus, const Lanes<double>& times, double ahead, int lane, Places& places) {
  const auto weight_of = [&](int i) {
    return (read<Doubles>(&times[i]) + ahead - focus.earlier_time) * focus.per_duration;
  };
  const Floats weight = narrowed(weight_of(lane), weight_of(lane + doubles));
  places.astray |= Words(~((weight >= -time_weight_slack) & (weight <= 1 + time_weight_slack)));
  return weight;
}

// Aims the stencils at `at`, and at `times` + `ahead`; or at their last times, if `times` is null.
// On a sphere, lanes beyond `latitudes` are left undone. Returns the lanes whose cells must be loaded.
template <bool is_simple, Z kind>
LaneMask aim(Focus& focus, int count, const Vecs& at, const Lanes<double>* times, double ahead,
             const std::array<double, 2>& latitudes) {
  Stencils& stencils = focus.stencils;
  const LaneMask all_live = first_lanes(count);
  LaneMask moved = 0;
  for (int lane = 0; lane < count; lane += width) {
    const unsigned live = all_live >> lane & all_lanes;
    Places places;
    const Floats weight =
        times ? weigh(focus, *times, ahead, lane, places) : read<Floats>(&stencils.later_weights[lane]);
    const Floats x =
        locate_all<is_simple, kind>(focus, at, lane, live, weight, latitudes, stencils.parts, places);
    Words change = places.offset ^ read<Words>(&stencils.offsets[lane]);
    write(&stencils.offsets[lane], places.offset);
    if (times) {
      change |= Words(weight) ^ read<Words>(&stencils.later_weights[lane]);
      write(&stencils.later_weights[lane], live == all_lanes ? Words(weight) : Words(weight) | where(~live));
    }
    write(&stencils.parts[0][lane], Words(x) | Words(places.astray != 0));
    moved |= LaneMask{differing(change, Words{})} << lane;
  }
  return moved & all_live;
}

}  // namespace
}  // namespace tidewright::field
