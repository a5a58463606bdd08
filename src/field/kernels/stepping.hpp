// step_on_axes() for a batch, operation for operation. A part of vector_kernels.hpp.
#pragma once

#include "field/kernels/aiming.hpp"
#include "field/kernels/cells.hpp"
#include "field/kernels/single_kernels.hpp"
#include "field/step_on_axes.hpp"

namespace tidewright::field {
namespace {

// The start of a loop that must stay one, or a step's code would outgrow the processor's cache of
// instructions.
std::ptrdiff_t opaque_zero() {
  std::ptrdiff_t zero = 0;
  asm("" : "+r"(zero));
  return zero;
}

using Triple = Floats[3];  // by axis

// A register's lanes on their way through a step.
struct Path {
  Triple cell, part;   // where they began, counted in the brick's box,
  Floats latitude, z;  // and as coordinates
  Triple slope, first_slope, sum;
  // Where the coming stage samples: so many cells from the first, and so far through that one.
  Triple ahead, parts;
  Floats later_weight, probed_z;
  Floats secant;  // of its latitude; until that is worked out, the square for it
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
  const auto [south, north] = focus.plain_latitudes;
  const double plain = -south < north ? -south : north;
  factors.plain_square = plain > 0 ? square_for_cosine(static_cast<float>(plain)) : 0;
}

// Along an even axis, in fixed point.
WordsOfDoubles fixed_place(const Ruler& ruler, bool turns, const Lanes<double>& values, std::ptrdiff_t lane) {
  Doubles x[2] = {read<Doubles>(&values[lane]), read<Doubles>(&values[lane + doubles])};
  if (turns) x[0] = ruler.centred(x[0]), x[1] = ruler.centred(x[1]);
  return words_of(x[0] * ruler.scale + ruler.offset, x[1] * ruler.scale + ruler.offset);
}

// Counted in the box.
Words recent_cells(const Focus& focus, int a, std::ptrdiff_t lane) {
  return read<Words>(&focus.recent[a].cell[lane]) - read<Words>(focus.spans[a].origin.data());
}

// place_ahead() for a register, some of whose lanes are not simply in the box.
[[gnu::noinline]] Places place_with_care(const Focus& focus, int axes, const Vecs& positions, Path& path,
                                         std::ptrdiff_t lane, const Triple& ahead) {
  Places places{};
  for (int a = 0; a < axes; ++a) {
    const Ruler& ruler = focus.rulers[a];
    const Span& span = focus.spans[a];
    Words cell = recent_cells(focus, a, lane);
    if (ruler.even) {
      const Floats whole = floor_of(ahead[a]);
      const Words upper = fixed_place(ruler, ruler.turn > 0, positions[a], lane).upper;
      const Words size = upper - (fixed_point_upper_word - first_cell_max + 1);
      places.astray |= size ^ least(size, 2 * first_cell_max - 2 + Words{});
      places.astray |= Words(~(Floats(Words(whole) & 0x7fffffff) < cells_ahead_max));
      cell = upper - read<Words>(span.origin.data()) + Words(truncated(whole));
      path.parts[a] = ahead[a] - whole;
    }
    if (ruler.periodic) {
      cell = wrapped(cell, span);
    } else if (ruler.turn == 0) {
      const Ints low = -focus.first[a] + Ints{}, high = low + (ruler.cells - 1);
      const Ints is_before = Ints(cell)<low, is_beyond = Ints(cell)> high;
      path.parts[a] = is_before ? Floats{} : is_beyond ? 1 - Floats{} : path.parts[a];
      cell = Words(is_before ? low : is_beyond ? high : Ints(cell));
      // Held at a wall, it is in no cell that another stage could stay in.
      path.ahead[a] = Floats(Ints(floor_of(ahead[a])) | is_before | is_beyond);
    }
    places.add(cell, span);
  }
  return places;
}

// For a register, whose `doubtful` lanes may have left their recent cells. Returns its parts.
[[gnu::noinline]] Floats locate_again(const Ruler& ruler, RecentCells& recent, std::ptrdiff_t lane,
                                      unsigned doubtful, Doubles first, Doubles second) {
  Doubles x[2] = {first, second};
  return locate_unevenly(ruler, recent, lane, doubtful, x);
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

#define EACH_AXIS(count) _Pragma("GCC unroll 3") for (int a = 0; a < (count); ++a)

// One step of a batch. Each stage is three short loops: aim, load the cells of the lanes that have moved, and
// sample. In one longer loop, each register would wait on its own chain.
template <int components, Z kind, bool all_even>
class BatchStep {
 public:
  BatchStep(Focus& focus, int count, Vecs& positions, const Lanes<double>& times)
      : focus_(focus), count_(count), positions_(positions), times_(times) {}

  // Returns the lanes left undone.
  LaneMask take(int stages) {
    pass(stages);
    // Idle lanes were aimed too, but loaded nothing.
    if (const std::ptrdiff_t lane = count_ / width * width; lane < count_) {
      const auto forget = [&](Lanes<std::uint32_t>& offsets) {
        write(&offsets[lane], read<Words>(&offsets[lane]) | where(~live_of(lane)));
      };
      forget(focus_.kept.offsets);
      if constexpr (kind == Z::hybrid) forget(focus_.columns.offsets);
    }
    return live_ & undone_;
  }

 private:
  static constexpr int axes = kind == Z::fixed ? 3 : 2;  // along which rulers find the cell

  unsigned live_of(std::size_t lane) const { return live_ >> lane & all_lanes; }
  unsigned failing(Tests tests, std::size_t lane) const {
    return (passing(tests) ^ all_lanes) & live_ >> lane;
  }
  bool is_even(int a) const { return all_even || focus_.rulers[a].even; }
  auto cells() const {
    return CellsOfLanes<components, kind != Z::single>(focus_, focus_.kept.quads.data(), 0, focus_.strides);
  }

  void pass(int stages) {
    Path paths[lanes_max / width];
    const auto for_each = [&](auto code) {
      for (std::ptrdiff_t r = opaque_zero(); r * width < count_; ++r) code(paths[r], r * width);
    };
    for_each([&](Path& path, std::ptrdiff_t lane) { begin(path, lane); });
    for (auto stage = static_cast<int>(opaque_zero()); stage < stages; ++stage) {
      find_shared_weight(stage);
      if (stage == 0)
        for_each([&](Path& path, std::ptrdiff_t lane) { aim<true>(0, path, lane); });
      else
        for_each([&](Path& path, std::ptrdiff_t lane) {
          if (stage != 2 || !stays(path, lane)) aim(stage, path, lane);
        });
      if (undone_ == ~LaneMask{0}) return load_cells();  // as near a pole
      // The loads need no arithmetic, so this long chain goes on beside them.
      if (on_sphere_) for_each([&](Path& path, std::ptrdiff_t) { path.secant = secant_of(path.secant); });
      load_cells();
      warm_a_little(focus_, focus_.kept.offsets[0]);
      if constexpr (kind == Z::hybrid) {
        for_each([&](Path& path, std::ptrdiff_t lane) { find_levels(path, lane); });
        load_cells();
      }
      for_each([&](Path& path, std::ptrdiff_t lane) { sample(stage, path, lane); });
    }
    for_each([&](Path& path, std::ptrdiff_t lane) { end(path, lane, stages > 1 ? path.sum : path.slope); });
  }

  void begin(Path& path, std::ptrdiff_t lane) const {
    EACH_AXIS(axes) {
      if (!is_even(a)) continue;
      const auto [upper, lower] = fixed_place(focus_.rulers[a], turns_[a], positions_[a], lane);
      Words cell = upper - read<Words>(focus_.spans[a].origin.data());
      if (turns_[a] && focus_.rulers[a].periodic) cell = wrapped(cell, focus_.spans[a]);
      path.cell[a] = __builtin_convertvector(Ints(cell), Floats);
      path.part[a] = __builtin_convertvector(Ints(lower >> 1), Floats) * 0x1p-31f;
    }
    if constexpr (kind == Z::hybrid) path.z = narrowed(positions_[2], lane);
    path.latitude = narrowed(positions_[1], lane);
  }

  // Finds where a stage samples, from the slope of the one before, and notes the lanes that need another
  // cell.
  template <bool is_first = false>
  void aim(int number, Path& path, std::ptrdiff_t lane) {
    const Triple& slope = path.slope;
    const StepFactors::Stage& stage = focus_.factors.stages[number];
    Tests usual = no_tests();
    Triple ahead{};
    Floats sum{};
    Words part_max{};
#pragma GCC unroll 3
    for (int a = axes - 1; a >= 0; --a) {  // x is the last to be known
      Floats cell;
      if (!is_even(a)) {
        Doubles x[2];
        path.parts[a] = parts_along_uneven<is_first>(a, stage, lane, slope[a], x);
        if (const unsigned doubtful = failing(are_parts(no_tests(), path.parts[a]), lane)) [[unlikely]]
          path.parts[a] = locate_again(focus_.rulers[a], focus_.recent[a], lane, doubtful, x[0], x[1]);
        cell = __builtin_convertvector(Ints(recent_cells(focus_, a, lane)), Floats);
      } else if (is_first) {
        cell = path.cell[a], path.parts[a] = ahead[a] = path.part[a];
        part_max = a == axes - 1 ? Words(ahead[a]) : greatest(part_max, Words(ahead[a]));
      } else {
        ahead[a] = fused(slope[a], stage.cells[a] - Floats{}, path.part[a]);
        const Floats whole = floor_of(ahead[a]);
        cell = whole + path.cell[a], path.parts[a] = ahead[a] - whole;
        if (number == 1) path.ahead[a] = whole;
      }
      usual = and_below(usual, cell, read<Floats>(focus_.spans[a].float_cells.data()));
      sum = fused(cell, read<Floats>(focus_.spans[a].float_stride.data()), sum);
    }
    if (is_first) usual = are_parts(usual, Floats(part_max));  // or one was rounded up to 1
    const Floats latitude = is_first ? path.latitude : latitude_of(stage, path, slope);
    if (on_sphere_ && failing(are_plain(path.secant = square_for_cosine(latitude)), lane) != 0) [[unlikely]] {
      const auto limit = [&](int side) {
        return static_cast<float>(focus_.plain_latitudes[side]) - Floats{};
      };
      demand(and_less(and_less(no_tests(), limit(0), latitude), latitude, limit(1)), lane);
    }

    Words offsets = Words(truncated(sum));
    if (failing(usual, lane) != 0) [[unlikely]] {
      const Places places =
          place_with_care(focus_, axes, positions_, path, lane, {ahead[0], ahead[1], ahead[2]});
      undone_ |= LaneMask{differing(places.astray, Words{})} << lane;
      offsets = places.offset;
    }
    if constexpr (kind == Z::hybrid) {  // most stay at their level
      columns_moved_ |= replace(focus_.columns.offsets, lane, all_lanes, offsets);
      offsets += offsets_in_columns(focus_, lane);
      path.probed_z = is_first ? path.z : z_of(stage, path, slope);
    }
    moved_ |= replace(focus_.kept.offsets, lane, all_lanes, offsets);

    if (number == 2) return;
    path.later_weight = in_step_ ? weight_ - Floats{} : later_weights(focus_, times_, stage.seconds, lane);
    if (!in_step_) demand(are_in_window(path.later_weight), lane);
  }

  void demand(Tests tests, std::ptrdiff_t lane) { undone_ |= LaneMask{passing(tests) ^ all_lanes} << lane; }

  // One that is below 1 as a float is surely in its cell. A negative one keeps its sign, however small.
  static Tests are_parts(Tests so_far, Floats parts) { return and_below(so_far, parts, 1 - Floats{}); }
  // Any that fail may be plain too.
  Tests are_plain(Floats latitude_square) const {
    return and_less(no_tests(), latitude_square, focus_.factors.plain_square - Floats{});
  }
  static Floats latitude_of(const StepFactors::Stage& stage, const Path& path, const Triple& slope) {
    return fused(slope[1], stage.units[1] - Floats{}, path.latitude);
  }
  static Floats z_of(const StepFactors::Stage& stage, const Path& path, const Triple& slope) {
    return fused(slope[2], stage.units[2] - Floats{}, path.z);
  }

  // Of their recent cells. It gives their coordinates too.
  template <bool is_first>
  Floats parts_along_uneven(int a, const StepFactors::Stage& stage, std::ptrdiff_t lane, const Floats& slope,
                            Doubles (&x)[2]) const {
#pragma GCC unroll 2
    for (int h = 0; h < 2; ++h) {
      x[h] = read<Doubles>(&positions_[a][lane + h * doubles]);
      x[h] += is_first ? all_of(0.f * stage.units[a]) : half_of(slope * stage.units[a], h);
    }
    if (const Ruler& ruler = focus_.rulers[a]; turns_[a])
      x[0] = ruler.centred(x[0]), x[1] = ruler.centred(x[1]);
    return parts_of_recent(focus_.recent[a], lane, x);
  }

  void find_shared_weight(int stage) {
    if (!in_step_) return;
    const double time = times_[0] + focus_.factors.stages[stage].seconds;
    weight_ = static_cast<float>((time - focus_.earlier_time) * focus_.per_duration);
    if (!is_in_window(weight_)) undone_ = ~LaneMask{0};
  }

  void load_cells() {
    for (columns_moved_ &= live_; columns_moved_ != 0; columns_moved_ &= columns_moved_ - 1)
      load_column(focus_, _tzcnt_u64(columns_moved_), components == 3);
    const auto kept = cells();
    for (moved_ &= live_; moved_ != 0; moved_ &= moved_ - 1)
      kept.load(_tzcnt_u64(moved_), focus_.kept.offsets[_tzcnt_u64(moved_)]);
  }

  void find_levels(Path& path, std::ptrdiff_t lane) {
    const Floats ground = ground_at(focus_, lane, path.parts[0], path.parts[1], path.later_weight);
    if (failing(parts_in_columns(focus_, lane, path.probed_z, ground, path.parts[2]), lane) == 0) [[likely]]
      return;
    path.parts[2] = locate_in_columns(focus_, lane, live_of(lane), path.probed_z, ground);
    const Words offsets = read<Words>(&focus_.columns.offsets[lane]) + offsets_in_columns(focus_, lane);
    moved_ |= replace(focus_.kept.offsets, lane, all_lanes, offsets);
  }

  Floats secant_of(Floats latitude_square) const {
    Floats cosine = cosine_terms[6] - Floats{};
#pragma GCC unroll 6
    for (int i = 5; i >= 0; --i) cosine = fused(cosine, latitude_square, cosine_terms[i] - Floats{});
    return 1 / cosine;
  }

  void sample(int stage, Path& path, std::ptrdiff_t lane) const {
    Triple wind;
    cells().blend(lane, path.parts[0], path.parts[1], kind == Z::single ? Floats{} : path.parts[2],
                  path.later_weight, wind);
    if (on_sphere_) wind[0] *= path.secant;
    const Floats weight = focus_.factors.stages[stage].weight - Floats{};
    EACH_AXIS(3) {
      path.slope[a] = wind[a];
      if (stage == 0)
        path.first_slope[a] = wind[a], path.sum[a] = Floats{};
      else if (a < components)
        path.sum[a] = fused(weight, wind[a] - path.first_slope[a], path.sum[a]);
    }
  }

  // A short cut for aim(). RK4's third stage samples when its second does, and nearly always in that cell.
  bool stays(Path& path, std::ptrdiff_t lane) const {
    static_assert(rk4_scheme.when[1] == rk4_scheme.when[2]);
    const StepFactors::Stage& third = focus_.factors.stages[2];
    Words part_max{};
    EACH_AXIS(axes) {
      Doubles x[2];
      path.parts[a] = is_even(a)
                          ? fused(path.slope[a], third.cells[a] - Floats{}, path.part[a]) - path.ahead[a]
                          : parts_along_uneven<false>(a, third, lane, path.slope[a], x);
      part_max = a == 0 ? Words(path.parts[a]) : greatest(part_max, Words(path.parts[a]));
    }
    Tests stay = are_parts(no_tests(), Floats(part_max));
    if (on_sphere_) stay &= are_plain(path.secant = square_for_cosine(latitude_of(third, path, path.slope)));
    if constexpr (kind == Z::hybrid) path.probed_z = z_of(third, path, path.slope);
    return failing(stay, lane) == 0;
  }

  // If any slope was not finite, nor is the `witness`. Along an even axis, a lane that was aimed is finite.
  // What is finite as a float cannot overflow a double.
  void end(const Path& path, std::ptrdiff_t lane, const Triple& witness) {
    Floats all = witness[0] + witness[1];
    if constexpr (components == 3) all += witness[2];
    EACH_AXIS(3) {
      if (a >= axes || !is_even(a)) all += narrowed(positions_[a], lane);
    }
    demand(and_at_most(no_tests(), all * 0, Floats{}), lane);
    const auto move = [&](unsigned staying) {
      EACH_AXIS(components) {
        const Doubles whole = all_of(focus_.factors.whole[a]), shared = all_of(focus_.factors.shared[a]);
#pragma GCC unroll 2
        for (int h = 0; h < 2; ++h) {
          double* const place = &positions_[a][lane + h * doubles];
          const Doubles from = read<Doubles>(place);
          const Doubles to = from + fused(widened(&path.first_slope[a], h * doubles), whole,
                                          widened(&path.sum[a], h * doubles) * shared);
          write(place, staying == 0 ? to : chosen(staying >> h * doubles, from, to));
        }
      }
    };
    const unsigned staying = undone_ >> lane & all_lanes;
    staying == 0 ? move(0) : move(staying);
  }

  Focus& focus_;
  const int count_;
  Vecs& positions_;
  const Lanes<double>& times_;
  const LaneMask live_ = first_lanes(count_);
  const bool in_step_ = are_all_the_same(times_, count_), on_sphere_ = focus_.degrees_per_metre > 0;
  const bool turns_[3] = {focus_.rulers[0].turn > 0, focus_.rulers[1].turn > 0, focus_.rulers[2].turn > 0};
  float weight_ = 0;  // of the later snapshot, if they are in step
  LaneMask undone_ = ~live_;
  LaneMask moved_ = 0, columns_moved_ = 0;  // and have yet to be loaded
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
