#include "field/air_lanes.hpp"

#include <bit>

#include "field/kernels/in_vectors.hpp"

namespace tidewright::field {
namespace {

constexpr double nan = std::numeric_limits<double>::quiet_NaN(),
                 far = std::numeric_limits<double>::infinity();

constexpr std::size_t whole_registers(LaneMask lanes) { return (std::bit_width(lanes) + 15) / 16 * 16; }

// No lane's work depends on another's.
[[gnu::always_inline]] inline void each(std::size_t count, auto work) {
  if (count % 16 != 0) __builtin_unreachable();
#pragma GCC ivdep
  for (std::size_t i = 0; i < count; ++i) work(i);
}

[[gnu::always_inline]] inline LaneMask where(std::size_t count, auto holds) {
  LaneMask lanes = 0;
  each(count, [&](std::size_t i) { lanes |= LaneMask{static_cast<bool>(holds(i))} << i; });
  return lanes;
}

// Maths is slow on what an idle lane might hold.
[[gnu::always_inline]] inline double if_live(LaneMask live, std::size_t lane, double value) {
  return (live >> lane & 1) != 0 ? value : 1;
}

[[gnu::always_inline]] inline void each_of(LaneMask lanes, auto work) {
  for (; lanes != 0; lanes &= lanes - 1) work(std::countr_zero(lanes));
}

}  // namespace

[[gnu::target_clones("arch=x86-64-v4", "avx2", "default")]] LaneMask beyond(const Lanes<double>& values,
                                                                            double most) {
  LaneMask lanes = 0;
  for (LaneMask i = 0; i < lanes_max; ++i) lanes |= LaneMask{!(std::abs(values[i]) <= most)} << i;
  return lanes;
}

AirLanes::AirLanes(const Description& field, Sampler& sampler)
    : vertical_(field.vertical),
      temperature_lag_(vertical_.temperature ? field.variables[*vertical_.temperature].lag.value_or(0) : 0),
      sampler_(sampler),
      levels_to_means_(AirColumn::levels_to_means(field)) {}

// Ruler::locate, for the lanes that are within the axis.
inline void AirLanes::locate_along(int axis, const Lanes<double>& coordinates) {
  const Ruler& ruler = sampler_.focus().rulers[axis];
  alignas(64) Lanes<double> xs = coordinates;
  Lanes<float>& parts = parts_[axis];
  const int shift = 32 * axis;
  if (ruler.turn > 0) each(count_, [&](std::size_t i) { xs[i] = ruler.centred(xs[i]); });
  if (ruler.even) {
    const auto cells = static_cast<std::uint32_t>(ruler.cells);
    live_ &= where(count_, [&, scale = ruler.scale, offset = ruler.offset](std::size_t i) {
      const Place place = Ruler::place_of_fixed(xs[i] * scale + offset);
      const std::uint64_t cell = static_cast<std::uint32_t>(place.cell);
      parts[i] = place.part;
      columns_[i] |= cell << shift;
      return cell < cells;
    });
    return;
  }
  RecentCells& recent = recent_[axis];
  live_ &= where(count_, [&](std::size_t i) { return (xs[i] >= ruler.low) & (xs[i] <= ruler.high); });
  const LaneMask kept =
      where(count_, [&](std::size_t i) { return (xs[i] >= recent.low[i]) & (xs[i] < recent.high[i]); });
  each_of(live_ & ~kept, [&](int lane) { recent.find(ruler, lane, xs[lane]); });
  each(count_, [&](std::size_t i) {
    parts[i] = static_cast<float>((xs[i] - recent.low[i]) * recent.per_width[i]);
    columns_[i] |= static_cast<std::uint64_t>(recent.cell[i]) << shift;
  });
}

// A step asks several things over one place, with only z changing between them.
inline void AirLanes::find_grounds(LaneMask lanes, const Vecs& at, const Lanes<double>& times) {
  count_ = whole_registers(lanes);
  if (std::exchange(focus_, sampler_.focus_serial()) != sampler_.focus_serial()) {
    for (Layers* layers : {&at_ground_, &at_z_, &at_height_}) layers->columns.fill(nowhere);
    last_.count = 0;
  }
  const auto differs = [](double a, double b) {
    return std::bit_cast<std::uint64_t>(a) ^ std::bit_cast<std::uint64_t>(b);
  };
  const auto has_moved = [&](std::size_t i) {
    return (differs(at[0][i], last_.x[i]) | differs(at[1][i], last_.y[i]) |
            differs(times[i], last_.times[i])) != 0;
  };
  if (count_ <= last_.count && (lanes & where(count_, has_moved)) == 0) return;
  sampler_.try_ground(static_cast<int>(count_), at, times, last_.grounds);
  each(count_,
       [&](std::size_t i) { last_.x[i] = at[0][i], last_.y[i] = at[1][i], last_.times[i] = times[i]; });
  last_.count = count_;
  last_.located.reset();
}

// The kernels find the ground only in the focus's window, and away from the poles. Lanes that are not live
// get a usual ground, since maths is slow on NaN.
inline void AirLanes::locate_all() {
  count_ = last_.count;
  live_ = where(count_, [&](std::size_t i) { return std::abs(last_.grounds[i]) < far; });
  const double usual = Vertical::standard_surface_pressure / vertical_.pascals_per_unit;
  each(count_, [&](std::size_t i) { grounds_[i] = last_.grounds[i] > 0 ? last_.grounds[i] : usual; });
  if (!vertical_.temperature) return;

  if (!sampler_.grid().has_axes()) live_ = 0;  // columns are found along axes
  each(count_,
       [&, from = sampler_.focus().earlier_time, rate = sampler_.focus().per_duration](std::size_t i) {
         later_weights_[i] = static_cast<float>((last_.times[i] - from) * rate);
         columns_[i] = 0;
       });
  const Levels& levels = sampler_.levels();
  each(count_, [&, ap = levels.z_of(levels.cells, 0), b = vertical_.is_hybrid() ? levels.b[levels.cells] : 0](
                   std::size_t i) { lowest_[i] = ap + b * grounds_[i]; });
  locate_along(0, last_.x);
  locate_along(1, last_.y);
  each(count_, [&](std::size_t i) {
    paired_y_parts_[2 * i] = paired_y_parts_[2 * i + 1] = parts_[1][i];
    paired_weights_[2 * i] = paired_weights_[2 * i + 1] = later_weights_[i];
  });
  find_altitudes(at_ground_, grounds_, last_.altitudes);
}

inline void AirLanes::locate(LaneMask lanes, const Vecs& at, const Lanes<double>& times) {
  find_grounds(lanes, at, times);
  if (!last_.located) {
    locate_all();
    last_.located = live_;
    count_ = whole_registers(lanes);
  }
  live_ = lanes & *last_.located & where(count_, [&](std::size_t i) { return std::abs(at[2][i]) < far; });
}

// Nothing, if the lane is outside the brick. It is then left undone.
inline std::optional<AirColumn> AirLanes::column_of(int lane) {
  const auto place = [&](int a) {
    return Place{static_cast<std::int32_t>(columns_[lane] >> 32 * a), parts_[a][lane]};
  };
  const std::optional<Corners> corners = AirColumn::corners_in(sampler_.focus(), *vertical_.temperature,
                                                               {place(0), place(1)}, later_weights_[lane]);
  if (corners) return AirColumn(*corners, levels_to_means_, sampler_.levels(), grounds_[lane]);
  live_ &= ~(LaneMask{1} << lane);
  return std::nullopt;
}

inline void AirLanes::load(Layers& layers, int lane, const AirColumn& column, std::int32_t number) {
  const Levels& levels = sampler_.levels();
  const AirColumn::Ends ends = column.ends_of(number);
  layers.columns[lane] = columns_[lane];
  layers.numbers[lane] = number;
  layers.ap[0][lane] = ends.has_top ? levels.z_of(ends.upper, 0) : -far;
  layers.ap[1][lane] = ends.has_base ? levels.z_of(ends.lower, 0) : far;
  if (vertical_.is_hybrid())
    layers.b[0][lane] = levels.b[ends.upper], layers.b[1][lane] = levels.b[ends.lower];
  else
    layers.ascents[0][lane] = levels.ascent(ends.upper, 0),
    layers.ascents[1][lane] = levels.ascent(ends.lower, 0);
  column.load(column.corners(), ends, [&](int n) { return &layers.corners[n][2 * std::ptrdiff_t{lane}]; });
}

inline void AirLanes::blend(Layers& layers) const {
  // Under the lowest level, where the ground of hybrid ones is, all four values are that level's.
  const bool are_lowest = (live_ & where(count_, [&](std::size_t i) { return layers.ap[1][i] < far; })) == 0;
  for (std::size_t value = 0; value < (are_lowest ? 1 : 4); ++value) {
    const Pairs* const corners = &layers.corners[2 * value];
    alignas(64) Pairs lines;
    each(2 * count_, [&](std::size_t i) {
      const auto now = [&](int n) { return between(corners[n][i], corners[n + 8][i], paired_weights_[i]); };
      lines[i] = between(now(0), now(1), paired_y_parts_[i]);
    });
    each(count_, [&](std::size_t i) {
      layers.blended[value][i] = between(lines[2 * i], lines[2 * i + 1], parts_[0][i]);
    });
  }
  if (are_lowest) {
    each(count_, [&](std::size_t i) {
      layers.blended[1][i] = layers.blended[2][i] = layers.blended[3][i] = layers.blended[0][i];
    });
    if (vertical_.is_hybrid()) layers.ascents = {};
  }
  if (are_lowest || !vertical_.is_hybrid()) return;
  each(count_, [&, live = live_](std::size_t i) {
    const double top = layers.z_of(0, i, grounds_[i]), base = layers.z_of(1, i, grounds_[i]);
    const double upper = lowest_[i] / (top > -far ? top : base),
                 lower = lowest_[i] / (base < far ? base : top);
    layers.ascents[0][i] = if_live(live, i, upper);
    layers.ascents[1][i] = if_live(live, i, lower);
  });
  for (Lanes<double>& ascents : layers.ascents)
    each(count_, [&](std::size_t i) { ascents[i] = detail::log(ascents[i]); });
}

inline void AirLanes::find_altitudes(Layers& layers, const Lanes<double>& zs, Lanes<double>& altitudes) {
  const LaneMask kept = where(count_, [&](std::size_t i) {
    return (layers.columns[i] == columns_[i]) & (layers.z_of(0, i, grounds_[i]) <= zs[i]) &
           (zs[i] < layers.z_of(1, i, grounds_[i]));
  });
  each_of(live_ & ~kept, [&](int lane) {
    if (const std::optional<AirColumn> column = column_of(lane))
      column->prefetch_means(column->ends_of(layers.numbers[lane] = column->holding(zs[lane])));
  });
  // Meanwhile, the ascents.
  each(count_, [&, live = live_](std::size_t i) {
    altitudes[i] = detail::log(if_live(live, i, lowest_[i] / zs[i]));
  });
  each_of(live_ & ~kept, [&](int lane) {
    if (const std::optional<AirColumn> column = column_of(lane))
      load(layers, lane, *column, layers.numbers[lane]);
  });
  blend(layers);
  each(count_, [&](std::size_t i) { altitudes[i] = layers.at(i).altitude_at(altitudes[i]); });
}

// Altitudes rise from level to level, so a layer that reaches one is the layer that the definition finds.
inline void AirLanes::find_zs(const Lanes<double>& altitudes, const Lanes<double>& heights,
                              Lanes<double>& zs) {
  Layers& layers = at_height_;
  each_of(live_ & where(count_, [&](std::size_t i) { return layers.columns[i] != columns_[i]; }),
          [&](int lane) {
            if (const std::optional<AirColumn> column = column_of(lane))
              load(layers, lane, *column, layers.numbers[lane]);
          });
  blend(layers);
  const LaneMask kept = where(count_, [&](std::size_t i) {
    const Layer layer = layers.at(i);
    return (layer.low < altitudes[i]) & (altitudes[i] <= layer.high) & (layers.ap[1][i] < far);
  });
  each(count_, [&, live = live_ & kept](std::size_t i) {
    zs[i] = lowest_[i] * detail::exp(if_live(live, i, -layers.at(i).ascent_at(altitudes[i])));
  });
  each_of(live_ & ~kept, [&](int lane) {
    const std::optional<AirColumn> column = column_of(lane);
    if (!column) return;
    AirColumn::Found found{layers.numbers[lane], layers.at(lane)};
    column->reach(altitudes[lane], heights[lane], found);
    zs[lane] = column->z_in(found.layer, altitudes[lane]);
    load(layers, lane, *column, found.number);
  });
}

inline void AirLanes::forget_undone(Lanes<double>& values) const {
  each(count_, [&, live = live_](std::size_t i) { values[i] = (live >> i & 1) != 0 ? values[i] : nan; });
}

void AirLanes::temperatures(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                            Lanes<double>& values) {
  if (vertical_.temperature) {
    if (temperature_lag_ == 0)
      return sampler_.try_scalar(*vertical_.temperature, std::bit_width(lanes), at, times, values);
    alignas(64) Lanes<double> earlier = times;
    for (double& time : earlier) time -= temperature_lag_;
    return sampler_.try_scalar(*vertical_.temperature, std::bit_width(lanes), at, earlier, values);
  }
  in_vectors(sampler_.set(), [&, pascals = vertical_.pascals_per_unit] {
    each(whole_registers(lanes), [&](std::size_t i) {  // a place or a time that is not finite is left undone
      values[i] = standard::temperature(at[2][i] * pascals) + 0 * (at[0][i] + at[1][i] + at[2][i] + times[i]);
    });
  });
}

void AirLanes::densities(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values) {
  temperatures(lanes, at, times, values);
  in_vectors(sampler_.set(), [&, pascals = vertical_.pascals_per_unit] {
    each(whole_registers(lanes),
         [&](std::size_t i) { values[i] = density_of(at[2][i] * pascals, values[i] + 0 * values[i]); });
  });
}

void AirLanes::grounds(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values) {
  in_vectors(sampler_.set(), [&] {
    find_grounds(lanes, at, times);
    each(count_, [&](std::size_t i) { values[i] = last_.grounds[i] + 0 * at[2][i]; });
  });
}

void AirLanes::heights(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values) {
  in_vectors(sampler_.set(), [&, pascals = vertical_.pascals_per_unit] {
    locate(lanes, at, times);
    if (vertical_.temperature) {
      alignas(64) Lanes<double> zs;
      each(count_, [&](std::size_t i) { zs[i] = positive(at[2][i]); });
      find_altitudes(at_z_, zs, values);
      each(count_, [&](std::size_t i) { values[i] -= last_.altitudes[i]; });
    } else {
      each(count_, [&](std::size_t i) {
        values[i] = standard::height(positive(at[2][i]) * pascals, grounds_[i] * pascals);
      });
    }
    forget_undone(values);
  });
}

void AirLanes::z_at_heights(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                            const Lanes<double>& heights, Lanes<double>& values) {
  in_vectors(sampler_.set(), [&, pascals = vertical_.pascals_per_unit] {
    locate(lanes, at, times);
    live_ &= where(count_, [&](std::size_t i) { return (heights[i] != 0) & (std::abs(heights[i]) < far); });
    if (vertical_.temperature) {
      alignas(64) Lanes<double> altitudes;
      live_ &= where(count_, [&](std::size_t i) {
        return std::abs(altitudes[i] = last_.altitudes[i] + heights[i]) < far;
      });
      find_zs(altitudes, heights, values);
    } else {
      each(count_, [&, live = live_](std::size_t i) {
        values[i] = standard::pressure_at(if_live(live, i, heights[i]), grounds_[i] * pascals) / pascals;
      });
    }
    forget_undone(values);
  });
}

}  // namespace tidewright::field
