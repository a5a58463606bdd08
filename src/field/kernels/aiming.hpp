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
  Words offset;
  Words astray;  // not 0 for a lane that is not where its offset says

  // For a cell that is counted from the start of the box.
  void add(Words cell, const Span& span) {
    const Words inside = least(cell, read<Words>(span.last.data()));
    astray |= cell ^ inside;
    offset += inside * read<Words>(span.stride.data());
  }
};

// Round a periodic axis, into the box. A cell before the box is a very large number.
Words wrapped(Words cell, const Span& span) {
  const Words period = read<Words>(span.period.data());
  return least(cell, least(cell + period, cell - period));
}

Floats narrowed(const Lanes<double>& values, int lane) {
  return narrowed(read<Doubles>(&values[lane]), read<Doubles>(&values[lane + doubles]));
}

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
template <int a>
Floats locate_coordinates(Focus& focus, Doubles (&x)[2], int lane, unsigned live, Places& places) {
  const Ruler& ruler = focus.rulers[a];
  const Span& span = focus.spans[a];
  if (ruler.turn > 0) {
    for (Doubles& half : x) half = ruler.centred(half);
  }
  Words cell;
  Floats part;
  if (ruler.even) {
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
  places.add(ruler.turn > 0 && ruler.periodic ? wrapped(cell, span) : cell, span);
  return part;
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

// Probes say where `width` lanes are to be sampled. These are given their positions and times.
struct AtPositions {
  Focus& focus;
  const Vecs& at;
  const Lanes<double>& times;

  // Returns the weights of the later snapshot.
  Floats begin(int lane, Places& places) const {
    const auto beyond = [&](int i) {
      const Doubles latitude = read<Doubles>(&at[1][i]);
      return less(latitude, all_of(focus.grid_latitudes[0])) |
             less(all_of(focus.grid_latitudes[1]), latitude);
    };
    const unsigned polar = focus.degrees_per_metre > 0 ? beyond(lane) | beyond(lane + doubles) << doubles : 0;
    if (polar != 0) [[unlikely]]
      places.astray |= where(polar);
    return weigh(focus, times, 0, lane, places);
  }
  template <int a>
  Floats locate(int lane, unsigned live, Places& places) const {
    Doubles x[2] = {read<Doubles>(&at[a][lane]), read<Doubles>(&at[a][lane + doubles])};
    return locate_coordinates<a>(focus, x, lane, live, places);
  }
  Floats z(int lane) const { return narrowed(at[2], lane); }
};

// `width` lanes that have been located along x and y.
struct Footing {
  Places places;
  Floats later_weight, x, y;

  Floats x_or_nan() const { return Floats(Words(x) | Words(places.astray != 0)); }
};
using Footings = std::array<Footing, lanes_max / width>;

Footing footing_of(auto& probes, int lane, unsigned live) {
  Places places{};
  const Floats weight = probes.begin(lane, places);
  const Floats x = probes.template locate<0>(lane, live, places);
  const Floats y = probes.template locate<1>(lane, live, places);
  return {places, weight, x, y};
}

// Locates `count` lanes along x and y, and loads the ground's corners for those that have changed column.
// Which those are cannot be foreseen, so one loop takes the whole batch's.
void find_columns(Focus& focus, int count, auto& probes, Footings& footings) {
  Columns& columns = focus.columns;
  LaneMask moved = 0;
  for (int lane = 0; lane < count; lane += width) {
    const unsigned live = first_lanes(count) >> lane & all_lanes;
    const Places places = (footings[lane / width] = footing_of(probes, lane, live)).places;
    moved |= LaneMask{differing(places.offset, read<Words>(&columns.offsets[lane])) & live} << lane;
    write(&columns.offsets[lane], live == all_lanes ? places.offset : places.offset | where(~live));
  }
  const std::size_t start = focus.slots[focus.ground_variable].start, dy = focus.scalar_strides[1];
  const float *earlier = focus.earlier + start, *later = focus.later + start;
  for (const bool has_three = focus.components == 3; moved != 0; moved &= moved - 1) {
    const int lane = __builtin_ctzll(moved);
    const std::size_t first = has_three ? columns.offsets[lane] / 3 : columns.offsets[lane] / 2;
#pragma GCC unroll 4
    for (int c = 0; c < 4; ++c) {
      columns.grounds[c][lane] = earlier[first + c % 2 + c / 2 * dy];
      columns.grounds[c + 4][lane] = later[first + c % 2 + c / 2 * dy];
    }
  }
}

// The surface pressure, in z's units.
Floats ground_at(const Focus& focus, int lane, const Footing& at) {
  const auto now = [&](int c) -> Floats {
    const auto& grounds = focus.columns.grounds;
    return lerp(read<Floats>(&grounds[c][lane]), read<Floats>(&grounds[c + 4][lane]), at.later_weight);
  };
  return lerp(lerp(now(0), now(2), at.y), lerp(now(1), now(3), at.y), at.x) * focus.ground_to_z;
}

Ints can_stand_on(const Levels& levels, Floats ground) {
  return (ground > levels.ground_min) & (ground < levels.ground_max);
}

// Levels::search, by counting. A lane that moves has most often taken a new particle, so a guess is no help,
// and each probe of a binary search would wait for the last.
std::int32_t cell_among(const Levels& levels, float z, float ground) {
  static_assert(Levels::padded_to % width == 0);
  int above = 0;
  for (std::int32_t k = 0; k <= levels.cells; k += width) {
    const Floats level = fused(read<Floats>(&levels.b[k]), ground - Floats{}, read<Floats>(&levels.ap[k]));
    above += __builtin_popcount(differing(Words(level <= z), Words{}));
  }
  return (above < levels.cells ? above : levels.cells) - 1;
}

// locate_all() on hybrid levels. Along z, it repeats Levels::locate.
void locate_in_columns(Focus& focus, int count, auto& probes, auto done) {
  const Levels& levels = *focus.hybrid;
  Columns& columns = focus.columns;
  Footings footings;
  find_columns(focus, count, probes, footings);

  alignas(64) Lanes<float> zs, grounds;
  const auto side_of_cell = [&](int side, int lane, Floats ground) {
    return fused(read<Floats>(&columns.b[side][lane]), ground, read<Floats>(&columns.ap[side][lane]));
  };
  LaneMask moved = 0;
  for (int lane = 0; lane < count; lane += width) {
    Footing& footing = footings[lane / width];
    const Floats ground = ground_at(focus, lane, footing);
    const auto level = [&](std::int32_t k) {
      return fused(levels.b[k] - Floats{}, ground, levels.ap[k] - Floats{});
    };
    const Floats lowest = level(levels.cells);
    const Floats z = clamped(probes.z(lane), level(0), lowest);
    const Ints sound = can_stand_on(levels, ground);
    footing.places.astray |= Words(~sound);
    write(&zs[lane], z);
    write(&grounds[lane], ground);
    // A NaN never moves, and its part will be one too.
    const Floats low = side_of_cell(0, lane, ground), high = side_of_cell(1, lane, ground);
    moved |= LaneMask{differing(Words(sound & ((z < low) | ((high <= z) & (high < lowest)))), Words{})}
             << lane;
  }
  for (moved &= first_lanes(count); moved != 0; moved &= moved - 1) {
    const int lane = __builtin_ctzll(moved);
    const std::int32_t cell = columns.cell[lane] = cell_among(levels, zs[lane], grounds[lane]);
#pragma GCC unroll 2
    for (int side = 0; side < 2; ++side) {
      columns.ap[side][lane] = levels.ap[cell + side];
      columns.b[side][lane] = levels.b[cell + side];
    }
  }
  for (int lane = 0; lane < count; lane += width) {
    Footing footing = footings[lane / width];
    const Floats ground = read<Floats>(&grounds[lane]), low = side_of_cell(0, lane, ground);
    footing.places.offset += read<Words>(&columns.cell[lane]) * read<Words>(focus.spans[2].stride.data());
    done(lane, first_lanes(count) >> lane & all_lanes, footing,
         (read<Floats>(&zs[lane]) - low) / (side_of_cell(1, lane, ground) - low));
  }
}

// Locates `count` lanes along every axis. For each `width` of them it calls done(lane, live, footing, parts
// along z). On a single level, z is not looked at.
template <Z kind>
void locate_all(Focus& focus, int count, auto& probes, auto done) {
  if constexpr (kind == Z::hybrid) return locate_in_columns(focus, count, probes, done);
  const LaneMask all_live = first_lanes(count);
  for (int lane = 0; lane < count; lane += width) {
    const unsigned live = all_live >> lane & all_lanes;
    Footing footing = footing_of(probes, lane, live);
    Floats z{};
    if constexpr (kind == Z::fixed) z = probes.template locate<2>(lane, live, footing.places);
    done(lane, live, footing, z);
  }
}

// So that a lane whose z is not a number is left undone there too.
struct AtPositionsOnALevel : AtPositions {
  Floats begin(int lane, Places& places) const {
    places.astray |= Words(~(z(lane) <= __builtin_inff()));
    return AtPositions::begin(lane, places);
  }
};
template <Z kind>
using ProbesFor = std::conditional_t<kind == Z::single, AtPositionsOnALevel, AtPositions>;

}  // namespace
}  // namespace tidewright::field
