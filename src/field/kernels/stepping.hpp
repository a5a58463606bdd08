// step_on_axes() for a batch, operation for operation. A part of vector_kernels.hpp.
#pragma once

#include "field/kernels/aiming.hpp"
#include "field/kernels/cells.hpp"
#include "field/kernels/single_kernels.hpp"
#include "field/step_on_axes.hpp"

namespace tidewright::field {
namespace {

// Registers are taken a pack at a time, so that they share their branches. A larger one would slow small
// batches.
constexpr int pack = 2, pack_lanes = pack * width;
#define EACH_OF_PACK _Pragma("GCC unroll 4") for (std::ptrdiff_t r = 0; r < pack; ++r)

// The start of a loop that must stay one, or a step's code would outgrow the processor's cache of
// instructions.
std::ptrdiff_t opaque_zero() {
  std::ptrdiff_t zero = 0;
  asm("" : "+r"(zero));
  return zero;
}

// A pack on its way through a step.
struct Paths {
  Words upper[3][pack];                 // where they began: as their rulers count cells,
  Floats cell[3][pack], part[3][pack];  // counted in the brick's box,
  Floats latitude[pack], z[pack];       // and as coordinates
  Floats slope[3][pack], first_slope[3][pack], sum[3][pack];
  // Where the coming stage samples.
  Floats parts[3][pack], later_weight[pack], secant[pack];
};

void update_factors(Focus& focus, const Scheme& scheme, double dt) {
  StepFactors& factors = focus.factors;
  if (factors.scheme == &scheme && read<std::uint64_t>(&factors.dt) == read<std::uint64_t>(&dt)) [[likely]]
    return;
  factors.scheme = &scheme, factors.dt = dt;
  for (int s = 0; s < scheme.stages; ++s) {
    StepFactors::Stage& stage = factors.stages[s];
    stage.seconds = dt * scheme.when[s], stage.weight = static_cast<float>(scheme.weight[s]);
    const Reach reach(focus, stage.seconds);
    for (int a = 0; a < 3; ++a) stage.units[a] = reach.units[a], stage.cells[a] = reach.cells[a];
  }
  for (int a = 0; a < 3; ++a)
    factors.whole[a] = dt * focus.units_per_wind[a], factors.shared[a] = factors.whole[a] / scheme.divisor;
}

// Along an even axis, in cells from the start of the one in which the step began.
Floats place_of(const StepFactors::Stage& stage, const Paths& paths, int a, std::ptrdiff_t r) {
  return fused(paths.slope[a][r], stage.cells[a] - Floats{}, paths.part[a][r]);
}

// Counted in the box.
Words recent_cells(const Focus& focus, int a, std::ptrdiff_t lane) {
  return read<Words>(&focus.recent[a].cell[lane]) - read<Words>(focus.spans[a].origin.data());
}

// place_ahead() for register r, some of whose lanes are not simply in the box.
[[gnu::noinline]] Places place_with_care(const Focus& focus, int axes, const StepFactors::Stage& stage,
                                         Paths& paths, std::ptrdiff_t r, std::ptrdiff_t lane) {
  Places places{};
  for (int a = 0; a < axes; ++a) {
    const Ruler& ruler = focus.rulers[a];
    const Span& span = focus.spans[a];
    Words cell = recent_cells(focus, a, lane);
    if (ruler.even) {
      const Floats whole = floor_of(place_of(stage, paths, a, r));
      const Words size = paths.upper[a][r] - (fixed_point_upper_word - first_cell_max + 1);
      places.astray |= size ^ least(size, 2 * first_cell_max - 2 + Words{});
      places.astray |= Words(~(Floats(Words(whole) & 0x7fffffff) < cells_ahead_max));
      cell = paths.upper[a][r] - read<Words>(span.origin.data()) + Words(truncated(whole));
    }
    if (ruler.periodic) {
      cell = wrapped(cell, span);
    } else if (ruler.turn == 0) {
      const Ints low = -focus.first[a] + Ints{}, high = low + (ruler.cells - 1);
      Floats& part = paths.parts[a][r];
      part = Ints(cell) < low ? Floats{} : Ints(cell) > high ? 1 - Floats{} : part;
      cell = Words(Ints(cell) < low ? low : Ints(cell) > high ? high : Ints(cell));
    }
    places.add(cell, span);
  }
  return places;
}

// For the pack that begins at lane `first`, of which the `doubtful` may have left their recent cells.
[[gnu::noinline]] void locate_again(const Ruler& ruler, RecentCells& recent, std::ptrdiff_t first,
                                    LaneMask doubtful, const double* values, Floats (&parts)[pack]) {
  Doubles x[pack][2];
  LaneMask moved = 0;
  EACH_OF_PACK {
    for (int h = 0; h < 2; ++h)
      x[r][h] =
          clamped(read<Doubles>(&values[r * width + h * doubles]), all_of(ruler.low), all_of(ruler.high));
    moved |= LaneMask{beyond_recent(recent, first + r * width, x[r])} << r * width;
  }
  for (moved &= doubtful; moved != 0; moved &= moved - 1) {
    const std::size_t i = _tzcnt_u64(moved);
    recent.find(ruler, first + i, x[i / width][i % width / doubles][i % doubles]);
  }
  EACH_OF_PACK parts[r] = parts_of_recent(recent, first + r * width, x[r]);
}

LaneMask not_finite(const Doubles (&values)[3], int lane) {
  const Doubles zero = (values[0] + values[1] + values[2]) * 0;
  return LaneMask{~at_most(zero, zero) & ((1u << doubles) - 1)} << lane;
}

bool are_all_the_same(const Lanes<double>& times, int count) {
  Words differences{};
  int lane = 0;
  for (; lane + doubles <= count; lane += doubles)
    differences |= read<Words>(&times[lane]) ^ Words(all_of(times[0]));
  const unsigned rest = lane == count ? 0 : differing(read<Words>(&times[lane]), Words(all_of(times[0])));
  return (differing(differences, Words{}) | _bzhi_u32(rest, 2 * (count - lane))) == 0;
}

// One step of a batch.
template <int components, Z kind, bool all_even>
class BatchStep {
 public:
  BatchStep(Focus& focus, int count, Vecs& positions, const Lanes<double>& times)
      : focus_(focus), count_(count), positions_(positions), times_(times) {}

  // Returns the lanes left undone.
  LaneMask take(int stages) {
    Paths all[lanes_max / pack_lanes];
    const auto for_each_pack = [&](auto code) {
      for (std::ptrdiff_t p = opaque_zero(); p * pack_lanes < count_; ++p) code(all[p], p * pack_lanes);
    };
    for_each_pack([&](Paths& paths, std::ptrdiff_t first) { begin(paths, first); });
    for (int stage = 0; stage < stages; ++stage) {
      for_each_pack([&](Paths& paths, std::ptrdiff_t first) { aim(stage, paths, first); });
      warm_a_little(focus_, focus_.kept.offsets[0]);
      load_cells();
      if (undone_ == ~LaneMask{0}) return live_;  // as near a pole
      if constexpr (kind == Z::hybrid)
        for_each_pack([&](Paths& paths, std::ptrdiff_t first) { find_levels(stage, paths, first); });
      for_each_pack([&](Paths& paths, std::ptrdiff_t first) { sample(stage, paths, first); });
    }
    for_each_pack([&](Paths& paths, std::ptrdiff_t first) { end(paths, first); });
    return live_ & undone_;
  }

 private:
  static constexpr int axes = kind == Z::fixed ? 3 : 2;  // along which rulers find the cell

  unsigned live_of(std::size_t lane) const { return live_ >> lane & all_lanes; }
  bool is_even(int a) const { return all_even || focus_.rulers[a].even; }
  auto cells() const {
    return CellsOfLanes<components, kind != Z::single>(focus_, focus_.kept.quads.data(), 0, focus_.strides);
  }

  void begin(Paths& paths, std::ptrdiff_t first) const {
#pragma GCC unroll 3
    for (int a = 0; a < axes; ++a) {
      if (!is_even(a)) continue;
      const Ruler& ruler = focus_.rulers[a];
      Doubles x[2][pack];
#pragma GCC unroll 2
      for (int h = 0; h < 2; ++h) {
        EACH_OF_PACK x[h][r] = read<Doubles>(&positions_[a][first + r * width + h * doubles]);
      }
      if (ruler.turn > 0) {
        EACH_OF_PACK x[0][r] = ruler.centred(x[0][r]), x[1][r] = ruler.centred(x[1][r]);
      }
      Words cell[pack];
      EACH_OF_PACK x[0][r] = x[0][r] * ruler.scale + ruler.offset,
                   x[1][r] = x[1][r] * ruler.scale + ruler.offset;
      EACH_OF_PACK {
        const auto [upper, lower] = words_of(x[0][r], x[1][r]);
        paths.upper[a][r] = upper;
        cell[r] = upper - read<Words>(focus_.spans[a].origin.data());
        paths.part[a][r] = __builtin_convertvector(Ints(lower >> 1), Floats) * 0x1p-31f;
      }
      if (ruler.periodic) {
        EACH_OF_PACK cell[r] = wrapped(cell[r], focus_.spans[a]);
      }
      EACH_OF_PACK paths.cell[a][r] = __builtin_convertvector(Ints(cell[r]), Floats);
    }
    EACH_OF_PACK {
      if constexpr (kind == Z::hybrid) paths.z[r] = narrowed(positions_[2], first + r * width);
      paths.latitude[r] = narrowed(positions_[1], first + r * width);
      paths.slope[0][r] = paths.slope[1][r] = paths.slope[2][r] = Floats{};
    }
  }

  // Finds where a stage samples, from the slope of the one before, and notes the lanes that need another
  // cell.
  void aim(int number, Paths& paths, std::ptrdiff_t first) {
    const StepFactors::Stage& stage = focus_.factors.stages[number];
    Tests usual[pack];
    Floats sum[pack]{};
    EACH_OF_PACK usual[r] = no_tests();
#pragma GCC unroll 3
    for (int a = axes - 1; a >= 0; --a) {  // x is the last to be known
      Floats cell[pack];
      if (is_even(a)) {
        Floats place[pack];
        EACH_OF_PACK place[r] = place_of(stage, paths, a, r);
        EACH_OF_PACK cell[r] = floor_of(place[r]);
        EACH_OF_PACK paths.parts[a][r] = place[r] - cell[r], cell[r] += paths.cell[a][r];
      } else {
        locate_along_uneven(a, stage, paths, first);
        EACH_OF_PACK cell[r] =
            __builtin_convertvector(Ints(recent_cells(focus_, a, first + r * width)), Floats);
      }
      EACH_OF_PACK {
        usual[r] = and_below(usual[r], cell[r], read<Floats>(focus_.spans[a].float_cells.data()));
        sum[r] = fused(cell[r], read<Floats>(focus_.spans[a].float_stride.data()), sum[r]);
      }
    }
    Words offsets[pack];
    EACH_OF_PACK offsets[r] = Words(truncated(sum[r]));
    if (const LaneMask unusual = failing(usual, first); unusual != 0) [[unlikely]] {
      EACH_OF_PACK {
        if ((unusual >> (first + r * width) & all_lanes) == 0) continue;
        const Places places = place_with_care(focus_, axes, stage, paths, r, first + r * width);
        undone_ |= LaneMask{differing(places.astray, Words{})} << (first + r * width);
        offsets[r] = places.offset;
      }
    }
    if constexpr (kind == Z::hybrid) {  // most stay at their level
      note(focus_.columns.offsets, first, offsets);
      EACH_OF_PACK offsets[r] += offsets_in_columns(focus_, first + r * width);
    }
    note(focus_.kept.offsets, first, offsets);

    if (focus_.degrees_per_metre > 0) find_secants(stage, paths, first);
    if (number == 0 || stage.seconds != focus_.factors.stages[number - 1].seconds)
      find_weights(stage, paths, first);
  }

  // Of the live lanes.
  LaneMask failing(const Tests (&tests)[pack], std::ptrdiff_t first) const {
    Tests all = tests[0];
    EACH_OF_PACK all &= tests[r];
    if (passing(all) == all_lanes) [[likely]]
      return 0;
    LaneMask lanes = 0;
    EACH_OF_PACK lanes |= LaneMask{passing(tests[r]) ^ all_lanes} << r * width;
    return lanes << first & live_;
  }

  void note(Lanes<std::uint32_t>& kept, std::ptrdiff_t first, const Words (&offsets)[pack]) {
    if (count_ == lanes_max) [[likely]] {
      EACH_OF_PACK moved_ |= replace(kept, first + r * width, all_lanes, offsets[r]);
    } else {
      EACH_OF_PACK moved_ |= replace(kept, first + r * width, live_of(first + r * width), offsets[r]);
    }
  }

  void locate_along_uneven(int a, const StepFactors::Stage& stage, Paths& paths, std::ptrdiff_t first) {
    const Ruler& ruler = focus_.rulers[a];
    Doubles x[pack][2];
    EACH_OF_PACK {
      const Floats by = paths.slope[a][r] * stage.units[a];
#pragma GCC unroll 2
      for (int h = 0; h < 2; ++h)
        x[r][h] = read<Doubles>(&positions_[a][first + r * width + h * doubles]) + half_of(by, h);
    }
    if (ruler.turn > 0) {
      EACH_OF_PACK x[r][0] = ruler.centred(x[r][0]), x[r][1] = ruler.centred(x[r][1]);
    }
    // A part that is below 1 as a float is surely in its cell. A negative one keeps its sign, however small.
    Tests stay[pack];
    EACH_OF_PACK paths.parts[a][r] = parts_of_recent(focus_.recent[a], first + r * width, x[r]);
    EACH_OF_PACK stay[r] = and_below(no_tests(), paths.parts[a][r], 1 - Floats{});
    if (const LaneMask doubtful = failing(stay, first); doubtful != 0) [[unlikely]] {
      alignas(64) double values[pack_lanes];
      EACH_OF_PACK write(&values[r * width], x[r][0]), write(&values[r * width + doubles], x[r][1]);
      locate_again(ruler, focus_.recent[a], first, doubtful >> first, values, paths.parts[a]);
    }
  }

  void find_secants(const StepFactors::Stage& stage, Paths& paths, std::ptrdiff_t first) {
    const Floats south = static_cast<float>(focus_.plain_latitudes[0]) - Floats{},
                 north = static_cast<float>(focus_.plain_latitudes[1]) - Floats{};
    Floats latitude[pack], square[pack], cosine[pack];
    Tests plain[pack];
    EACH_OF_PACK latitude[r] = fused(paths.slope[1][r], stage.units[1] - Floats{}, paths.latitude[r]);
    EACH_OF_PACK plain[r] = and_less(and_less(no_tests(), south, latitude[r]), latitude[r], north);
    EACH_OF_PACK square[r] = square_for_cosine(latitude[r]), cosine[r] = cosine_terms[6] - Floats{};
#pragma GCC unroll 6
    for (int i = 5; i >= 0; --i) {
      EACH_OF_PACK cosine[r] = fused(cosine[r], square[r], cosine_terms[i] - Floats{});
    }
    EACH_OF_PACK paths.secant[r] = 1 / cosine[r];
    undone_ |= failing(plain, first);
  }

  void find_weights(const StepFactors::Stage& stage, Paths& paths, std::ptrdiff_t first) {
    if (in_step_) {
      const auto weight =
          static_cast<float>((times_[0] + stage.seconds - focus_.earlier_time) * focus_.per_duration);
      if (!is_in_window(weight)) undone_ = ~LaneMask{0};
      EACH_OF_PACK paths.later_weight[r] = weight - Floats{};
      return;
    }
    Tests in_window[pack];
    EACH_OF_PACK paths.later_weight[r] = later_weights(focus_, times_, stage.seconds, first + r * width);
    EACH_OF_PACK in_window[r] = are_in_window(paths.later_weight[r]);
    undone_ |= failing(in_window, first);
  }

  void load_cells() {
    for (const auto kept = cells(); moved_ != 0; moved_ &= moved_ - 1) {
      const std::size_t lane = _tzcnt_u64(moved_);
      if constexpr (kind == Z::hybrid) load_column(focus_, lane, components == 3);
      kept.load(lane, focus_.kept.offsets[lane]);
    }
  }

  void find_levels(int stage, Paths& paths, std::ptrdiff_t first) {
    Floats z[pack], ground[pack];
    EACH_OF_PACK z[r] =
        fused(paths.slope[2][r], focus_.factors.stages[stage].units[2] - Floats{}, paths.z[r]);
    Tests stay[pack];
    Floats(&parts)[pack] = paths.parts[2];
    EACH_OF_PACK ground[r] =
        ground_at(focus_, first + r * width, paths.parts[0][r], paths.parts[1][r], paths.later_weight[r]);
    EACH_OF_PACK stay[r] = parts_in_columns(focus_, first + r * width, z[r], ground[r], parts[r]);
    if (const LaneMask doubtful = failing(stay, first); doubtful != 0) [[unlikely]] {
      Words offsets[pack];
      EACH_OF_PACK {
        const std::ptrdiff_t lane = first + r * width;
        if ((doubtful >> lane & all_lanes) != 0)
          parts[r] = locate_in_columns(focus_, lane, live_of(lane), z[r], ground[r]);
        offsets[r] = read<Words>(&focus_.columns.offsets[lane]) + offsets_in_columns(focus_, lane);
      }
      note(focus_.kept.offsets, first, offsets);
      for (const auto kept = cells(); moved_ != 0; moved_ &= moved_ - 1)
        kept.load(_tzcnt_u64(moved_), focus_.kept.offsets[_tzcnt_u64(moved_)]);
    }
  }

  void sample(int stage, Paths& paths, std::ptrdiff_t first) const {
    const Floats weight = focus_.factors.stages[stage].weight - Floats{};
    const std::ptrdiff_t lanes = count_ - first < pack_lanes ? count_ - first : pack_lanes;
    for (std::ptrdiff_t r = opaque_zero(); r * width < lanes; ++r) {
      Floats slope[3];
      cells().blend(first + r * width, paths.parts[0][r], paths.parts[1][r],
                    kind == Z::single ? Floats{} : paths.parts[2][r], paths.later_weight[r], slope);
      if (focus_.degrees_per_metre > 0) slope[0] *= paths.secant[r];
#pragma GCC unroll 3
      for (int a = 0; a < components; ++a) {
        paths.slope[a][r] = slope[a];
        if (stage == 0)
          paths.first_slope[a][r] = slope[a], paths.sum[a][r] = Floats{};
        else
          paths.sum[a][r] = fused(weight, slope[a] - paths.first_slope[a][r], paths.sum[a][r]);
      }
    }
  }

  // Along an even axis, a lane that was aimed is finite. What is finite as a float cannot overflow a double.
  void end(const Paths& paths, std::ptrdiff_t first) {
    Tests finite[pack];
    EACH_OF_PACK {
      Floats sum = narrowed(positions_[2], first + r * width);
#pragma GCC unroll 3
      for (int a = 0; a < components; ++a) sum += paths.first_slope[a][r] + paths.sum[a][r];
#pragma GCC unroll 2
      for (int a = 0; a < 2; ++a)
        if (!is_even(a)) sum += narrowed(positions_[a], first + r * width);
      finite[r] = and_at_most(no_tests(), sum * 0, Floats{});
    }
    undone_ |= failing(finite, first);
    const auto move = [&](LaneMask staying) {
#pragma GCC unroll 3
      for (int a = 0; a < components; ++a) {
        const Doubles whole = all_of(focus_.factors.whole[a]), shared = all_of(focus_.factors.shared[a]);
#pragma GCC unroll 8
        for (std::ptrdiff_t i = 0; i < pack_lanes; i += doubles) {
          const Doubles from = read<Doubles>(&positions_[a][first + i]);
          const Doubles to =
              from + fused(widened(paths.first_slope[a], i), whole, widened(paths.sum[a], i) * shared);
          write(&positions_[a][first + i], staying == 0 ? to : chosen(staying >> (first + i), from, to));
        }
      }
    };
    undone_ == 0 ? move(0) : move(undone_);
  }

  Focus& focus_;
  const int count_;
  Vecs& positions_;
  const Lanes<double>& times_;
  const LaneMask live_ = first_lanes(count_);
  const bool in_step_ = are_all_the_same(times_, count_);
  LaneMask undone_ = ~live_, moved_ = 0;  // the second have yet to load their cells
};

template <int components, Z kind, bool all_even>
[[gnu::flatten, gnu::noinline]] LaneMask advect_in(Focus& focus, const Scheme& scheme, int count,
                                                   Vecs& positions, const Lanes<double>& times, double dt) {
  if (!(__builtin_fabs(dt) < focus.float_step_max)) return first_lanes(count);
  update_factors(focus, scheme, dt);
  return BatchStep<components, kind, all_even>(focus, count, positions, times).take(scheme.stages);
}

}  // namespace
}  // namespace tidewright::field
