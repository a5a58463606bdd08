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

// The surface pressure, in z's units, of `width` lanes that have been located along x and y alone.
// What changes is put into the registers: a store to one lane would stall the next load of them all.
Floats ground_at(Focus& focus, int lane, unsigned live, Words offset, Floats x, Floats y,
                 Floats later_weight) {
  Columns& columns = focus.columns;
  Floats corners[8];
#pragma GCC unroll 8
  for (int c = 0; c < 8; ++c) corners[c] = read<Floats>(&columns.grounds[c][lane]);
  const Words before = read<Words>(&columns.offsets[lane]);
  if (unsigned moved = differing(offset, before) & live; moved != 0) {
    write(&columns.offsets[lane], live == all_lanes ? offset : offset | where(~live));
    const std::size_t start = focus.slots[focus.ground_variable].start, dy = focus.scalar_strides[1];
    for (; moved != 0; moved &= moved - 1) {
      const std::uint32_t first = columns.offsets[lane + __builtin_ctz(moved)];
      const std::size_t at = start + (focus.components == 3 ? first / 3 : first / 2);
#pragma GCC unroll 8
      for (int c = 0; c < 4; ++c) {
        const std::size_t corner = at + c % 2 + c / 2 * dy;
        corners[c] = with(moved & -moved, focus.earlier[corner], corners[c]);
        corners[c + 4] = with(moved & -moved, focus.later[corner], corners[c + 4]);
      }
    }
#pragma GCC unroll 8
    for (int c = 0; c < 8; ++c) write(&columns.grounds[c][lane], corners[c]);
  }
  const auto now = [&](int c) -> Floats { return lerp(corners[c], corners[c + 4], later_weight); };
  return lerp(lerp(now(0), now(2), y), lerp(now(1), now(3), y), x) * focus.ground_to_z;
}

Ints can_stand_on(const Levels& levels, Floats ground) {
  return (ground > levels.ground_min) & (ground < levels.ground_max);
}

// Levels::locate for `width` lanes on hybrid levels. Adds to their places, and returns their parts.
Floats locate_in_columns(Focus& focus, const Vecs& at, int lane, unsigned live, Floats ground,
                         Places& places) {
  const Levels& levels = *focus.hybrid;
  Columns& columns = focus.columns;
  const auto level = [&](std::int32_t k) {
    return fused(levels.b[k] - Floats{}, ground, levels.ap[k] - Floats{});
  };
  const Floats lowest = level(levels.cells);
  const Floats z =
      clamped(narrowed(read<Doubles>(&at[2][lane]), read<Doubles>(&at[2][lane + doubles])), level(0), lowest);
  const Ints sound = can_stand_on(levels, ground);
  places.astray |= Words(~sound);

  Floats ap[2], b[2];
  for (int side = 0; side < 2; ++side) {
    ap[side] = read<Floats>(&columns.ap[side][lane]);
    b[side] = read<Floats>(&columns.b[side][lane]);
  }
  Floats cell = read<Floats>(&columns.cell[lane]);  // whole numbers
  Floats low = fused(b[0], ground, ap[0]), high = fused(b[1], ground, ap[1]);
  // A NaN never moves, and its part will be one too.
  const Ints moves = sound & ((z < low) | ((high <= z) & (high < lowest)));
  if (unsigned moved = differing(Words(moves), Words{}) & live; moved != 0) {
    float zs[width], grounds[width];
    write(zs, z);
    write(grounds, ground);
    for (; moved != 0; moved &= moved - 1) {
      const int i = __builtin_ctz(moved);
      const std::int32_t found =
          levels.search(zs[i], grounds[i], static_cast<std::int32_t>(columns.cell[lane + i]));
      cell = with(moved & -moved, static_cast<float>(found), cell);
      for (int side = 0; side < 2; ++side) {
        ap[side] = with(moved & -moved, levels.ap[found + side], ap[side]);
        b[side] = with(moved & -moved, levels.b[found + side], b[side]);
      }
    }
    write(&columns.cell[lane], cell);
    for (int side = 0; side < 2; ++side) {
      write(&columns.ap[side][lane], ap[side]);
      write(&columns.b[side][lane], b[side]);
    }
    low = fused(b[0], ground, ap[0]);
    high = fused(b[1], ground, ap[1]);
  }
  places.offset += Words(__builtin_convertvector(cell, Ints)) * read<Words>(focus.spans[2].stride.data());
  return (z - low) / (high - low);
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
