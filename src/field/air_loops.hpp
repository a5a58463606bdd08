// AirLanes, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"
#include "field/vectors/maths.hpp"
#include "field/vectors/places.hpp"
// They need those.
#include "field/layer_formulas.hpp"
#include "field/scale_height_loops.hpp"

constexpr double far = std::numeric_limits<double>::infinity();

inline LaneMask lanes_beyond(const Lanes<double>& values, double most) {
  return ~lanes_where(lanes_max, [&](auto i) { return magnitude(get(values, i)) <= most; });
}

class AirInVectors final : public AirLanes {
 public:
  AirInVectors(const Description& field, Sampler& sampler)
      : variables_(field.variables),
        vertical_(field.vertical),
        pascals_(vertical_.pascals_per_unit),
        temperature_lag_(vertical_.temperature ? field.variables[*vertical_.temperature].lag.value_or(0) : 0),
        sampler_(sampler),
        levels_to_means_(AirColumn::levels_to_means(field)) {}

  void temperatures(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                    Lanes<double>& values) override {
    const int count = std::bit_width(lanes);
    if (vertical_.pressures && vertical_.pressures->potential_base) {
      alignas(64) Lanes<double> pascals;
      return weigh(count, at, times, pascals, values);
    }
    if (vertical_.temperature) {
      if (temperature_lag_ == 0) return sampler_.try_scalar(*vertical_.temperature, count, at, times, values);
      alignas(64) Lanes<double> earlier;
      fill(lanes_max, earlier, [&](auto i) { return get(times, i) - temperature_lag_; });
      return sampler_.try_scalar(*vertical_.temperature, count, at, earlier, values);
    }
    fill(count, values, [&](auto i) {  // a place or a time that is not finite is left undone
      return standard::temperature(get(at[2], i) * pascals_) +
             0 * (get(at[0], i) + get(at[1], i) + get(at[2], i) + get(times, i));
    });
  }

  void densities(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values) override {
    if (vertical_.pressures) {
      alignas(64) Lanes<double> pascals;
      weigh(std::bit_width(lanes), at, times, pascals, values);
      return fill(std::bit_width(lanes), values,
                  [&](auto i) { return density_of(get(pascals, i), get(values, i) + 0 * get(values, i)); });
    }
    temperatures(lanes, at, times, values);
    fill(std::bit_width(lanes), values,
         [&](auto i) { return density_of(get(at[2], i) * pascals_, get(values, i) + 0 * get(values, i)); });
  }

  void pressures(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& values) override {
    add_up(vertical_.pressures->terms, std::bit_width(lanes), at, times, values);
  }

  void ground_pressures(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                        Lanes<double>& values) override {
    add_up({&vertical_.pressures->ground.value(), 1}, std::bit_width(lanes), at, times, values);
  }

  [[gnu::flatten]] void grounds(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                                Lanes<double>& values) override {
    find_grounds(lanes, at, times);
    fill(count_, values, [&](auto i) { return get(last_.grounds, i) + 0 * get(at[2], i); });
  }

  [[gnu::flatten]] void walls(LaneMask lanes, const Vecs& at, const Lanes<double>& times, Lanes<double>& lows,
                              Lanes<double>& highs) override {
    find_grounds(lanes, at, times);
    each(count_, [&](auto i) {
      const Doubles undone = 0 * get(at[2], i), ground = get(last_.grounds, i);
      const Doubles top = top_over(i);
      const Longs is_known = is_finite(ground + undone);
      put(lows, i, is_known ? (ground < top ? ground : top) : all_of(NAN));
      put(highs, i, is_known ? (vertical_.heights ? top : ground) : all_of(NAN));
    });
  }

  [[gnu::flatten]] LaneMask known_to_be_inside(const Vecs& at, const Lanes<double>& times) override {
    count_ = last_.count;
    if (count_ == 0 || focus_ != sampler_.focus_serial()) return 0;
    const LaneMask still = first_lanes(count_) & ~have_moved(at, times);
    if (still == 0) return 0;
    return still & lanes_where(count_, [&](auto i) {
             const Doubles z = get(at[2], i), ground = get(last_.grounds, i), top = top_over(i);
             return vertical_.heights ? (ground <= z) & (z <= top) : (top <= z) & (z <= ground);
           });
  }

  [[gnu::flatten]] void heights(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                                Lanes<double>& values) override {
    if (vertical_.heights) {
      find_grounds(lanes, at, times);
      return fill(count_, values, [&](auto i) { return get(at[2], i) - get(last_.grounds, i); });
    }
    locate(lanes, at, times);
    alignas(64) Lanes<double> zs;
    fill(count_, zs, [&](auto i) { return positive(get(at[2], i)); });
    if (vertical_.temperature)
      find_altitudes(at_z_, zs, values);
    else
      find_standard_altitudes(zs, values);
    fill(count_, values, [&](auto i) { return get(values, i) - get(last_.altitudes, i); });
    forget_undone(values);
  }

  [[gnu::flatten]] void z_at_heights(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                                     const Lanes<double>& heights, Lanes<double>& values) override {
    if (vertical_.heights) {
      find_grounds(lanes, at, times);
      return fill(count_, values, [&](auto i) {
        return is_finite(get(at[2], i)) ? get(last_.grounds, i) + get(heights, i) : all_of(NAN);
      });
    }
    locate(lanes, at, times);
    live_ &=
        lanes_where(count_, [&](auto i) { return Longs(get(heights, i) != 0) & is_finite(get(heights, i)); });
    alignas(64) Lanes<double> altitudes;
    fill(count_, altitudes, [&](auto i) { return get(last_.altitudes, i) + get(heights, i); });
    live_ &= lanes_where(count_, [&](auto i) { return is_finite(get(altitudes, i)); });
    if (vertical_.temperature)
      find_zs(altitudes, heights, values);
    else
      fill(count_, values,
           [&](auto i) { return standard::pressure(if_live(i, get(altitudes, i))) / pascals_; });
    forget_undone(values);
  }

  [[gnu::flatten]] LaneMask surely_above(LaneMask lanes, const Vecs& at, const Lanes<double>& times,
                                         const Lanes<double>& heights) override {
    const double scale = scale_height_for(lanes);
    if (scale == 0) return 0;
    find_grounds(lanes, at, times);
    const Levels& levels = sampler_.levels();
    const double ap = vertical_.is_hybrid() ? levels.ap[levels.cells] : 0,
                 b = vertical_.is_hybrid() ? levels.b[levels.cells] : 0;
    // log(ground / z) is at least 2 (ground - z) / (ground + z). A hundredth and a metre allow for rounding.
    return lanes & lanes_where(count_, [&](auto i) {
             const Doubles z = get(at[2], i), ground = get(last_.grounds, i);
             return (z > 0) & (ap + b * ground <= ground) &
                    (1.98 * scale * (ground - z) > (magnitude(get(heights, i)) + 1) * (ground + z));
           });
  }

 private:
  // As least_scale_height(), or 0 until enough lanes have asked to pay for its pass over the brick.
  double scale_height_for(LaneMask lanes) {
    if (vertical_.heights || !vertical_.surface_pressure || !sampler_.grid().has_axes()) return 0;
    if (!vertical_.temperature) return standard::scale_height;
    if (bound_.focus != sampler_.focus_serial()) {
      if (bound_.keys != sampler_.focus_keys()) bound_ = {.keys = sampler_.focus_keys()};
      bound_.focus = sampler_.focus_serial();
    }
    if (bound_.scale_height) return *bound_.scale_height;
    constexpr std::int64_t points_per_lane = 256;
    const Focus& focus = sampler_.focus();
    const Levels& levels = sampler_.levels();
    bound_.lanes_asked += std::popcount(lanes);
    if (bound_.lanes_asked * points_per_lane < std::int64_t{focus.scalar_strides[2]} * levels.cells) return 0;
    return bound_.scale_height.emplace(
        least_scale_height(focus, levels, *vertical_.temperature, levels_to_means_));
  }

  // Those variables, each times its to_grid_units.
  void add_up(std::span<const std::uint32_t> terms, int count, const Vecs& at, const Lanes<double>& times,
              Lanes<double>& sums) {
    alignas(64) Lanes<double> values{};
    sums.fill(0);
    for (const std::uint32_t term : terms) {
      sampler_.try_scalar(term, count, at, times, values);
      fill(count, sums,
           [&](auto i) { return get(sums, i) + get(values, i) * variables_[term].to_grid_units; });
    }
  }

  // Where the field has Pressures.
  void weigh(int count, const Vecs& at, const Lanes<double>& times, Lanes<double>& pascals,
             Lanes<double>& kelvins) {
    add_up(vertical_.pressures->terms, count, at, times, pascals);
    sampler_.try_scalar(*vertical_.temperature, count, at, times, kelvins);
    if (const std::optional<double> base = vertical_.pressures->potential_base)
      fill(count, kelvins, [&](auto i) { return temperature_of(get(pascals, i), get(kelvins, i) + *base); });
  }

  static constexpr std::uint64_t nowhere = ~std::uint64_t{0};

  using Pairs = std::array<float, 2 * std::size_t{lanes_max}>;  // for each lane, along x

  // A layer for each lane.
  struct alignas(64) Layers {
    Lanes<std::uint64_t> columns{};
    std::array<Lanes<double>, 2> ap{}, b{};  // of its top and its base; infinite, if it has none
    std::array<Pairs, 16> corners{};         // as AirColumn::load() gives them
    std::array<Lanes<float>, 4> blended{};   // at the lane's place
    std::array<Lanes<double>, 2> ascents{};  // likewise, of its top and its base
    Lanes<std::int32_t> numbers{};

    Layer at(std::ptrdiff_t i) const {
      const auto kelvins = [&](int n) { return widened(read<HalfFloats>(&blended[n][i])); };
      return Layer::of(get(ascents[0], i), get(ascents[1], i),
                       {kelvins(0), kelvins(1), kelvins(2), kelvins(3)});
    }
    field::Layer of_one(int lane) const {
      return field::Layer::of(ascents[0][lane], ascents[1][lane],
                              {blended[0][lane], blended[1][lane], blended[2][lane], blended[3][lane]});
    }
  };

  static int whole_registers(LaneMask lanes) {
    return static_cast<int>(std::bit_width(lanes) + 15) / 16 * 16;
  }
  static Floats between(Floats a, Floats b, Floats weight) { return a + weight * (b - a); }

  Doubles if_live(std::ptrdiff_t i, Doubles values) const { return if_in(live_, i, values, all_of(1)); }
  void forget_undone(Lanes<double>& values) const {
    fill(count_, values, [&](auto i) { return if_in(live_, i, get(values, i), all_of(NAN)); });
  }
  Doubles z_of(const Layers& layers, int end, std::ptrdiff_t i) const {
    return get(layers.ap[end], i) + get(layers.b[end], i) * get(grounds_, i);
  }

  // Since the grounds were last found. Those beyond last_.count mean nothing.
  LaneMask have_moved(const Vecs& at, const Lanes<double>& times) const {
    return lanes_where(count_, [&](auto i) {
      const auto differs = [i](const Lanes<double>& a, const Lanes<double>& b) {
        return Longs(get(a, i)) ^ Longs(get(b, i));
      };
      return (differs(at[0], last_.x) | differs(at[1], last_.y) | differs(times, last_.times)) != 0;
    });
  }
  Doubles top_over(std::ptrdiff_t i) const {
    const Levels& levels = sampler_.levels();
    return vertical_.heights ? get(last_.tops, i) : levels.top_ap + levels.top_b * get(last_.grounds, i);
  }

  // A step asks several things over one place, with only z changing between them.
  void find_grounds(LaneMask lanes, const Vecs& at, const Lanes<double>& times) {
    count_ = whole_registers(lanes);
    if (std::exchange(focus_, sampler_.focus_serial()) != sampler_.focus_serial()) {
      for (Layers* layers : {&at_ground_, &at_z_, &at_height_}) layers->columns.fill(nowhere);
      last_.count = 0;
    }
    if (count_ <= last_.count && (lanes & have_moved(at, times)) == 0) return;
    sampler_.try_ground(count_, at, times, last_.grounds);
    each(count_, [&](auto i) {
      put(last_.x, i, get(at[0], i)), put(last_.y, i, get(at[1], i)), put(last_.times, i, get(times, i));
    });
    if (vertical_.heights)
      fill(count_, last_.tops, [&](auto i) { return get(sampler_.focus().heights->tops, i); });
    if (const Vecs* const counted = sampler_.focus().in_cells; counted && vertical_.temperature)
      each(count_, [&](auto i) { put(last_.in_cells, i, get(*counted, i)); });
    last_.count = count_;
    last_.located.reset();
  }

  // The kernels find the ground only in the focus's window, and away from the poles. Lanes that are not live
  // get a usual ground, since maths is slow on NaN.
  void locate_all() {
    count_ = last_.count;
    live_ = lanes_where(count_, [&](auto i) { return is_finite(get(last_.grounds, i)); });
    const double usual = Vertical::standard_surface_pressure / pascals_;
    fill(count_, grounds_, [&](auto i) { return get(last_.grounds, i) > 0 ? get(last_.grounds, i) : usual; });
    if (!vertical_.temperature) return find_standard_altitudes(grounds_, last_.altitudes);

    const Focus& focus = sampler_.focus();
    const Levels& levels = sampler_.levels();
    const double from = focus.earlier_time, rate = focus.per_duration, ap = levels.z_of(levels.cells, 0),
                 b = vertical_.is_hybrid() ? levels.b[levels.cells] : 0;
    each(count_, [&](auto i) {
      put(later_weights_, i, narrowed((get(last_.times, i) - from) * rate));
      put(lowest_, i, ap + b * get(grounds_, i));
    });
    live_ = places_[0].locate(focus.rulers[0], count_, live_, focus.in_cells ? last_.in_cells[0] : last_.x);
    live_ = places_[1].locate(focus.rulers[1], count_, live_, focus.in_cells ? last_.in_cells[1] : last_.y);
    for (std::ptrdiff_t i = 0; i < count_; i += floats) {
      const auto x = read<Words>(&places_[0].cells[i]), y = read<Words>(&places_[1].cells[i]);
      put(columns_, i, zipped<0>(x, y)), put(columns_, i + doubles, zipped<1>(x, y));
    }
    find_altitudes(at_ground_, grounds_, last_.altitudes);
  }

  void locate(LaneMask lanes, const Vecs& at, const Lanes<double>& times) {
    find_grounds(lanes, at, times);
    if (!last_.located) {
      locate_all();
      last_.located = live_;
      count_ = whole_registers(lanes);
    }
    live_ = lanes & *last_.located & lanes_where(count_, [&](auto i) { return is_finite(get(at[2], i)); });
  }

  // Nothing, if the lane is outside the brick. It is then left undone.
  std::optional<AirColumn> column_of(int lane) {
    const auto place = [&](int a) { return Place{places_[a].cells[lane], places_[a].parts[lane]}; };
    const std::optional<Corners> corners = AirColumn::corners_in(sampler_.focus(), *vertical_.temperature,
                                                                 {place(0), place(1)}, later_weights_[lane]);
    if (corners) return AirColumn(*corners, levels_to_means_, sampler_.levels(), grounds_[lane]);
    live_ &= ~(LaneMask{1} << lane);
    return std::nullopt;
  }

  void load(Layers& layers, int lane, const AirColumn& column, std::int32_t number) {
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

  // Says whether all are under the lowest level, where the ground of hybrid ones is. All four values are then
  // that level's.
  bool blend(Layers& layers) const {
    const bool are_lowest =
        (live_ & lanes_where(count_, [&](auto i) { return get(layers.ap[1], i) < far; })) == 0;
    for (std::ptrdiff_t i = 0; i < count_; i += floats) {
      const auto x = read<Floats>(&places_[0].parts[i]), y = read<Floats>(&places_[1].parts[i]),
                 later = read<Floats>(&later_weights_[i]);
      const auto value = [&](std::size_t which) {
        const auto line = [&](std::ptrdiff_t first, Floats paired_y, Floats paired_later) {
          const auto corner = [&](int n) { return read<Floats>(&layers.corners[2 * which + n][first]); };
          return between(between(corner(0), corner(8), paired_later),
                         between(corner(1), corner(9), paired_later), paired_y);
        };
        const Floats a = line(2 * i, zipped<0>(y, y), zipped<0>(later, later)),
                     b = line(2 * i + floats, zipped<1>(y, y), zipped<1>(later, later));
        return between(alternate<0>(a, b), alternate<1>(a, b), x);
      };
      const Floats first = value(0);
      put(layers.blended[0], i, first);
#pragma GCC unroll 3
      for (std::size_t which = 1; which < 4; ++which)
        put(layers.blended[which], i, are_lowest ? first : value(which));
    }
    if (!vertical_.is_hybrid()) return are_lowest;
    if (are_lowest) {
      each(count_,
           [&](auto i) { put(layers.ascents[0], i, Doubles{}), put(layers.ascents[1], i, Doubles{}); });
      return true;
    }
    each(count_, [&](auto i) {
      const Doubles top = z_of(layers, 0, i), base = z_of(layers, 1, i);
      put(layers.ascents[0], i, if_live(i, get(lowest_, i) / (top > -far ? top : base)));
      put(layers.ascents[1], i, if_live(i, get(lowest_, i) / (base < far ? base : top)));
    });
    for (Lanes<double>& ascents : layers.ascents)
      fill(count_, ascents, [&](auto i) { return detail::log(get(ascents, i)); });
    return false;
  }

  void find_standard_altitudes(const Lanes<double>& zs, Lanes<double>& altitudes) const {
    fill(count_, altitudes, [&](auto i) { return standard::altitude(get(zs, i) * pascals_); });
  }

  void find_altitudes(Layers& layers, const Lanes<double>& zs, Lanes<double>& altitudes) {
    const LaneMask kept = lanes_where(count_, [&](auto i) {
      return (get(layers.columns, i) == get(columns_, i)) & (z_of(layers, 0, i) <= get(zs, i)) &
             (get(zs, i) < z_of(layers, 1, i));
    });
    each_of(live_ & ~kept, [&](int lane) {
      if (const std::optional<AirColumn> column = column_of(lane))
        column->prefetch_means(column->ends_of(layers.numbers[lane] = column->holding(zs[lane])));
    });
    // Meanwhile, the ascents.
    fill(count_, altitudes, [&](auto i) { return if_live(i, get(lowest_, i) / get(zs, i)); });
    fill(count_, altitudes, [&](auto i) { return detail::log(get(altitudes, i)); });
    each_of(live_ & ~kept, [&](int lane) {
      if (const std::optional<AirColumn> column = column_of(lane))
        load(layers, lane, *column, layers.numbers[lane]);
    });
    if (!blend(layers))
      return fill(count_, altitudes, [&](auto i) { return layers.at(i).altitude_at(get(altitudes, i)); });
    // What that comes to in the lowest layer, which begins at 0, spans 1 and has no skew.
    fill(count_, altitudes, [&](auto i) {
      const Doubles kelvins = widened(read<HalfFloats>(&layers.blended[0][i]));
      return 0 * (metres_per_kelvin * kelvins) + metres_per_kelvin * kelvins * get(altitudes, i);
    });
  }

  // Returns the lanes whose altitudes are in their layers. Those get the negative of their ascents.
  LaneMask ascents_within(Layers& layers, const Lanes<double>& altitudes, Lanes<double>& zs) const {
    blend(layers);
    LaneMask kept = 0;
    each_with(live_, [&](auto i) {
      const Layer layer = layers.at(i);
      const Doubles altitude = get(altitudes, i);
      put(zs, i, -layer.ascent_at(altitude));
      kept |= LaneMask{lanes_of(
                  Longs((layer.low < altitude) & (altitude <= layer.high) & (get(layers.ap[1], i) < far)))}
              << i;
    });
    return kept;
  }

  // Turbulence changes most particles' layers at every step. The ground's temperature and a usual lapse rate
  // mostly tell the new one, with no search. Their heights are asked for next, so that layer serves both.
  void guess_layers(LaneMask lanes, const Lanes<double>& heights) {
    alignas(64) Lanes<double> guesses;
    each_with(lanes, [&](auto i) {
      const Doubles height = get(heights, i),
                    kelvins = widened(read<HalfFloats>(&at_ground_.blended[0][i])) - 0.003 * height;
      const Doubles ascent = height / (metres_per_kelvin * kelvins);
      put(guesses, i,
          get(grounds_, i) * detail::exp(ascent > 0 ? (ascent < 10 ? -ascent : all_of(-10)) : Doubles{}));
    });
    each_of(lanes, [&](int lane) {
      if (const std::optional<AirColumn> column = column_of(lane)) {
        const std::int32_t number = column->holding(guesses[lane]);
        load(at_height_, lane, *column, number);
        load(at_z_, lane, *column, number);
      }
    });
  }

  // Altitudes rise from level to level, so a layer that reaches one is the layer that the definition finds.
  void find_zs(const Lanes<double>& altitudes, const Lanes<double>& heights, Lanes<double>& zs) {
    Layers& layers = at_height_;
    each_of(live_ & lanes_where(count_, [&](auto i) { return get(layers.columns, i) != get(columns_, i); }),
            [&](int lane) {
              if (const std::optional<AirColumn> column = column_of(lane))
                load(layers, lane, *column, layers.numbers[lane]);
            });
    LaneMask kept = ascents_within(layers, altitudes, zs);
    if (const LaneMask strays = live_ & ~kept; std::popcount(strays) >= 28) {
      guess_layers(strays, heights);
      kept = ascents_within(layers, altitudes, zs);
    }
    each_of(live_ & ~kept, [&](int lane) {
      const std::optional<AirColumn> column = column_of(lane);
      if (!column) return;
      AirColumn::Found found{layers.numbers[lane], layers.of_one(lane)};
      column->reach(altitudes[lane], heights[lane], found);
      zs[lane] = -found.layer.ascent_at(altitudes[lane]);
      load(layers, lane, *column, found.number);
    });
    each_with(live_, [&](auto i) { put(zs, i, get(lowest_, i) * detail::exp(if_live(i, get(zs, i)))); });
  }

  const std::vector<Variable>& variables_;
  const Vertical& vertical_;
  const double pascals_, temperature_lag_;
  Sampler& sampler_;
  const std::ptrdiff_t levels_to_means_;
  std::uint64_t focus_ = 0;

  struct alignas(64) {
    Lanes<double> x{}, y{}, times{}, grounds{};
    Vecs in_cells{};            // on a mesh
    Lanes<double> tops{};       // if the field has Heights
    Lanes<double> altitudes{};  // of the grounds
    int count = 0;
    std::optional<LaneMask> located;  // once columns and altitudes are known: the lanes that have them
  } last_;                            // of the grounds that were found last

  struct {
    std::array<BrickKey, 2> keys{};  // a crowd is often taken in several visits
    std::uint64_t focus = 0;
    std::int64_t lanes_asked = 0;
    std::optional<double> scale_height;
  } bound_;

  // Of the call in hand.
  int count_ = 0;      // whole registers
  LaneMask live_ = 0;  // asked for, and not yet left undone

  // Of the last places, once they are located.
  alignas(64) Lanes<double> grounds_{}, lowest_{};  // the z of the lowest level
  alignas(
      64) Lanes<std::uint64_t> columns_{};  // the cell along y in the upper half, and along x in the lower
  alignas(64) Lanes<float> later_weights_{};
  std::array<PlacesOfLanes, 2> places_;

  Layers at_ground_, at_z_, at_height_;
};

inline std::unique_ptr<AirLanes> make_air_lanes(const Description& field, Sampler& sampler) {
  return std::make_unique<AirInVectors>(field, sampler);
}
