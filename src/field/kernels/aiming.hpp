// From a batch's positions to cells and weights. A part of vector_kernels.hpp.
#pragma once

#include "field/kernels/registers.hpp"

namespace tidewright::field {
namespace {

constexpr int width = floats;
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

Floats narrowed(const Lanes<double>& values, std::ptrdiff_t lane) {
  return narrowed(read<Doubles>(&values[lane]), read<Doubles>(&values[lane + doubles]));
}

// The lanes of a register that are not in their recent cells. A NaN is, and its part will be one too.
unsigned beyond_recent(const RecentCells& recent, std::ptrdiff_t lane, const Doubles (&x)[2]) {
  const auto half = [&](int h) {
    const std::ptrdiff_t i = lane + h * doubles;
    return less(x[h], read<Doubles>(&recent.low[i])) | at_most(read<Doubles>(&recent.high[i]), x[h]);
  };
  return half(0) | half(1) << doubles;
}

Floats parts_of_recent(const RecentCells& recent, std::ptrdiff_t lane, const Doubles (&x)[2]) {
  const auto half = [&](int h) {
    const std::ptrdiff_t i = lane + h * doubles;
    return (x[h] - read<Doubles>(&recent.low[i])) * read<Doubles>(&recent.per_width[i]);
  };
  return narrowed(half(0), half(1));
}

// For `width` lanes along an axis that is not evenly spaced. Returns their parts of their recent cells.
Floats locate_unevenly(const Ruler& ruler, RecentCells& recent, std::ptrdiff_t lane, unsigned live,
                       Doubles (&x)[2]) {
  if ((beyond_recent(recent, lane, x) & live) != 0) [[unlikely]] {
    double values[width];
    for (int h = 0; h < 2; ++h)
      write(&values[h * doubles], x[h] = clamped(x[h], all_of(ruler.low), all_of(ruler.high)));
    for (unsigned moved = beyond_recent(recent, lane, x) & live; moved != 0; moved &= moved - 1)
      recent.find(ruler, lane + __builtin_ctz(moved), values[__builtin_ctz(moved)]);
  }
  return parts_of_recent(recent, lane, x);
}

// Ruler::locate for `width` lanes along one axis. Adds to their places, and returns their parts.
template <int a>
Floats locate_coordinates(Focus& focus, Doubles (&x)[2], std::ptrdiff_t lane, unsigned live, Places& places) {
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
    part = locate_unevenly(ruler, focus.recent[a], lane, live, x);
    cell = read<Words>(&focus.recent[a].cell[lane]);
  }
  cell -= read<Words>(span.origin.data());
  places.add(ruler.turn > 0 && ruler.periodic ? wrapped(cell, span) : cell, span);
  return part;
}

// The weights of the later snapshot, for `width` lanes.
Floats later_weights(const Focus& focus, const Lanes<double>& times, double ahead, std::ptrdiff_t lane) {
  const auto weight_of = [&](std::ptrdiff_t i) {
    return (read<Doubles>(&times[i]) + ahead - focus.earlier_time) * focus.per_duration;
  };
  return narrowed(weight_of(lane), weight_of(lane + doubles));
}

Tests are_in_window(Floats weights) {
  return and_at_most(and_at_most(no_tests(), -time_weight_slack - Floats{}, weights), weights,
                     1 + time_weight_slack - Floats{});
}

// Probes say where `width` lanes are to be sampled. These are given their positions and times.
struct AtPositions {
  Focus& focus;
  const Vecs& at;
  const Lanes<double>& times;

  // Returns the weights of the later snapshot.
  Floats begin(std::ptrdiff_t lane, Places& places) const {
    const auto beyond = [&](std::ptrdiff_t i) {
      const Doubles latitude = read<Doubles>(&at[1][i]);
      return less(latitude, all_of(focus.grid_latitudes[0])) |
             less(all_of(focus.grid_latitudes[1]), latitude);
    };
    const unsigned polar = focus.degrees_per_metre > 0 ? beyond(lane) | beyond(lane + doubles) << doubles : 0;
    const Floats weights = later_weights(focus, times, 0, lane);
    if (const unsigned astray = polar | (passing(are_in_window(weights)) ^ all_lanes); astray != 0)
        [[unlikely]]
      places.astray |= where(astray);
    return weights;
  }
  template <int a>
  Floats locate(std::ptrdiff_t lane, unsigned live, Places& places) const {
    Doubles x[2] = {read<Doubles>(&at[a][lane]), read<Doubles>(&at[a][lane + doubles])};
    return locate_coordinates<a>(focus, x, lane, live, places);
  }
  Floats z(std::ptrdiff_t lane) const { return narrowed(at[2], lane); }
};

// `width` lanes that have been located along x and y.
struct Footing {
  Places places;
  Floats later_weight, x, y;

  Floats x_or_nan() const { return Floats(Words(x) | Words(places.astray != 0)); }
};
using Footings = std::array<Footing, lanes_max / width>;

Footing footing_of(auto& probes, std::ptrdiff_t lane, unsigned live) {
  Places places{};
  const Floats weight = probes.begin(lane, places);
  const Floats x = probes.template locate<0>(lane, live, places);
  const Floats y = probes.template locate<1>(lane, live, places);
  return {places, weight, x, y};
}

// Notes the offsets of `width` lanes in place of their last. Returns the live lanes for which those differ.
LaneMask replace(Lanes<std::uint32_t>& kept, std::ptrdiff_t lane, unsigned live, Words offsets) {
  const unsigned moved = differing(offsets, read<Words>(&kept[lane])) & live;
  if (live != all_lanes) [[unlikely]]
    offsets |= where(~live);
  write(&kept[lane], offsets);
  return LaneMask{moved} << lane;
}

// Loads the ground's corners for a lane that has changed column.
void load_column(Focus& focus, std::size_t lane, bool has_three) {
  Columns& columns = focus.columns;
  const std::size_t first = focus.slots[focus.ground_variable].start +
                            (has_three ? columns.offsets[lane] / 3 : columns.offsets[lane] / 2);
  const std::size_t dy = focus.scalar_strides[1];
#pragma GCC unroll 4
  for (int c = 0; c < 4; ++c) {
    const float before = focus.earlier[first + c % 2 + c / 2 * dy];
    columns.grounds[c + 4][lane] = focus.later[first + c % 2 + c / 2 * dy] - before;
    columns.grounds[c][lane] = before;
  }
}

// Locates `count` lanes along x and y, and loads the columns of those that have changed theirs.
// Which those are cannot be foreseen, so one loop takes the whole batch's.
void find_columns(Focus& focus, int count, auto& probes, Footings& footings) {
  LaneMask moved = 0;
  for (std::ptrdiff_t lane = 0; lane < count; lane += width) {
    const unsigned live = first_lanes(count) >> lane & all_lanes;
    const Places places = (footings[lane / width] = footing_of(probes, lane, live)).places;
    moved |= replace(focus.columns.offsets, lane, live, places.offset);
  }
  for (; moved != 0; moved &= moved - 1) load_column(focus, __builtin_ctzll(moved), focus.components == 3);
}

// The surface pressure, in z's units.
Floats ground_at(const Focus& focus, std::ptrdiff_t lane, Floats x, Floats y, Floats later_weight) {
  const auto now = [&](int c) -> Floats {
    const auto& grounds = focus.columns.grounds;
    return fused(later_weight, read<Floats>(&grounds[c + 4][lane]), read<Floats>(&grounds[c][lane]));
  };
  return lerp(lerp(now(0), now(2), y), lerp(now(1), now(3), y), x) * focus.ground_to_z;
}

Tests can_stand_on(const Levels& levels, Floats ground) {
  return and_less(and_less(no_tests(), levels.ground_min - Floats{}, ground), ground,
                  levels.ground_max - Floats{});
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

Floats side_of_cells(const Columns& columns, int side, std::ptrdiff_t lane, Floats ground) {
  return fused(read<Floats>(&columns.b[side][lane]), ground, read<Floats>(&columns.ap[side][lane]));
}

// On hybrid levels, for `width` lanes. Says which are still in their cells, and so have these parts.
Tests parts_in_columns(const Focus& focus, std::ptrdiff_t lane, Floats z, Floats ground, Floats& parts) {
  const Floats low = side_of_cells(focus.columns, 0, lane, ground),
               high = side_of_cells(focus.columns, 1, lane, ground);
  parts = (z - low) / (high - low);
  return and_less(and_at_most(can_stand_on(*focus.hybrid, ground), low, z), z, high);
}

// Levels::locate for any such lanes. Returns their parts, or NaN where no levels can stand on the ground.
[[gnu::noinline]] Floats locate_in_columns(Focus& focus, std::ptrdiff_t lane, unsigned live, Floats z,
                                           Floats ground) {
  const Levels& levels = *focus.hybrid;
  Columns& columns = focus.columns;
  const auto side_of_cell = [&](int side) { return side_of_cells(columns, side, lane, ground); };
  Floats low = side_of_cell(0), high = side_of_cell(1);
  const Tests sound = can_stand_on(levels, ground);
  const auto level = [&](std::int32_t k) {
    return fused(levels.b[k] - Floats{}, ground, levels.ap[k] - Floats{});
  };
  const Floats lowest = level(levels.cells);
  z = Floats(Words(clamped(z, level(0), lowest)) | where(~passing(sound)));
  // A NaN never moves, and its part will be one too.
  unsigned moving = live & (passing(and_less(sound, z, low)) |
                            passing(and_less(and_at_most(sound, high, z), high, lowest)));
  if (moving != 0) {
    float zs[width], grounds[width];
    write(zs, z);
    write(grounds, ground);
    for (; moving != 0; moving &= moving - 1) {
      const int i = __builtin_ctz(moving);
      const std::int32_t cell = columns.cell[lane + i] = cell_among(levels, zs[i], grounds[i]);
#pragma GCC unroll 2
      for (int side = 0; side < 2; ++side) {
        columns.ap[side][lane + i] = levels.ap[cell + side];
        columns.b[side][lane + i] = levels.b[cell + side];
      }
    }
    low = side_of_cell(0), high = side_of_cell(1);
  }
  return (z - low) / (high - low);
}

// Of the cells of `width` lanes, from their columns'.
Words offsets_in_columns(const Focus& focus, std::ptrdiff_t lane) {
  return read<Words>(&focus.columns.cell[lane]) * read<Words>(focus.spans[2].stride.data());
}

// Locates `count` lanes along every axis. For each `width` of them it calls done(lane, live, footing, parts
// along z). On a single level, z is not looked at.
template <Z kind>
void locate_all(Focus& focus, int count, auto& probes, auto done) {
  Footings footings;
  if constexpr (kind == Z::hybrid) find_columns(focus, count, probes, footings);
  const LaneMask all_live = first_lanes(count);
  for (std::ptrdiff_t lane = 0; lane < count; lane += width) {
    const unsigned live = all_live >> lane & all_lanes;
    Footing footing = kind == Z::hybrid ? footings[lane / width] : footing_of(probes, lane, live);
    Floats z{};
    if constexpr (kind == Z::fixed) z = probes.template locate<2>(lane, live, footing.places);
    if constexpr (kind == Z::hybrid) {
      const Floats ground = ground_at(focus, lane, footing.x, footing.y, footing.later_weight);
      if ((live & ~passing(parts_in_columns(focus, lane, probes.z(lane), ground, z))) != 0)
        z = locate_in_columns(focus, lane, live, probes.z(lane), ground);
      footing.places.offset += offsets_in_columns(focus, lane);
    }
    done(lane, live, footing, z);
  }
}

// So that a lane whose z is not a number is left undone there too.
struct AtPositionsOnALevel : AtPositions {
  Floats begin(std::ptrdiff_t lane, Places& places) const {
    places.astray |= Words(~(z(lane) <= __builtin_inff()));
    return AtPositions::begin(lane, places);
  }
};
template <Z kind>
using ProbesFor = std::conditional_t<kind == Z::single, AtPositionsOnALevel, AtPositions>;

}  // namespace
}  // namespace tidewright::field
