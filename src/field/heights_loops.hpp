// KeptHeights, for one instruction set (base/vectors.hpp). It repeats heights.cpp's arithmetic.
//
// The definition walks to a level from a guess. If the heights rise from level to level, every walk ends at
// the same one, so a lane may keep its level for as long as that holds z. Other columns are left to the
// definition.

#include "field/vectors/lanes.hpp"
#include "field/vectors/places.hpp"
#include "field/vectors/quads.hpp"

template <bool are_steady>
class HeightsInVectors final : public KeptHeights {
 public:
  explicit HeightsInVectors(const Focus& focus)
      : field_(*focus.field),
        heights_(*field_.vertical.heights),
        terms_(static_cast<int>(heights_.terms.size())),
        last_(focus.last_height) {
    for (int n = 0; n < terms_; ++n) factors_[n] = field_.variables[heights_.terms[n]].to_grid_units;
  }

  void begin(const Focus& focus) override {
    focus_ = &focus;
    dy_ = focus.scalar_strides[1], dz_ = focus.scalar_strides[2];
    is_usable_ = focus.scalar_strides[0] == 1 && dy_ > 0 && dz_ >= floats && last_ > 0;
    for (int n = 0; n < terms_; ++n) {
      sources_[n] = source_of(heights_.terms[n]);
      is_usable_ &= !focus.slots[heights_.terms[n]].on_surface;
    }
    orders_.assign(static_cast<std::size_t>(dz_ / floats) + 1, Order::unknown);
    cell_orders_ = orders_;
    layer_keys_.forget(), wall_keys_.forget();
    for (Kept& kept : winds_) kept.keys.forget();
    for (Kept& kept : scalars_) kept.variable = Sampler::the_wind;
  }

  [[gnu::flatten]] LaneMask wind(int count, const Vecs& at, const Lanes<double>& times,
                                 Vecs& winds) override {
    LaneMask done = find_levels(count, find_columns(count, at, times), at[2]);
    if (done == 0) return 0;
    const Focus& focus = *focus_;
    const std::vector<Variable>& variables = field_.variables;
    for (int c = 0, alike = 0; c < focus.components; c += alike) {
      const auto is_alike = [&](int other) {
        return !variables[c].on_faces_across && !variables[other].on_faces_across;
      };
      for (alike = 1; c + alike < focus.components && is_alike(c + alike);) ++alike;
      const Asked asked{{focus.earlier + c, focus.later + c, focus.strides[1]},
                        focus.strides[2],
                        variables[c],
                        alike,
                        &focus.to_grid_units[c],
                        &winds[c]};
      done = focus.components == 2 ? sample<2>(winds_[c], asked, count, done)
                                   : sample<3>(winds_[c], asked, count, done);
    }
    if (focus.components == 2) fill(count, winds[2], [&](auto) { return Doubles{}; });
    return done;
  }

  [[gnu::flatten]] LaneMask scalar(std::size_t variable, int count, const Vecs& at,
                                   const Lanes<double>& times, Lanes<double>& values) override {
    Kept& kept = scalars_[variable % scalars_.size()];
    if (std::exchange(kept.variable, variable) != variable) kept.keys.forget();
    const LaneMask live = find_levels(count, find_columns(count, at, times), at[2]);
    const double factor = 1;
    return sample<1>(kept, {source_of(variable), dz_, field_.variables[variable], 1, &factor, &values}, count,
                     live);
  }

  [[gnu::flatten]] LaneMask walls(int count, const Vecs& at, const Lanes<double>& times,
                                  Lanes<double>& lows) override {
    const LaneMask live = find_columns(count, at, times);
    const std::optional<std::uint32_t> terrain = heights_.terrain;
    const KeptQuads::Source ground = source_of(terrain.value_or(0));
    each_of(wall_keys_.renew(count, live, [&](auto i) { return read<Ints>(&columns_[i]); }), [&](int lane) {
      for (int n = 0; n < terms_; ++n)
        ends_[n].template load<1, are_steady>(lane, sources_[n], columns_[lane], last_ * dz_);
      if (terrain) terrain_.load(lane, ground, columns_[lane], focus_->slots[*terrain].on_surface ? 0 : dz_);
    });
    for (std::ptrdiff_t i = 0; i < count; i += floats) {
      Levels2 ends = heights_of(ends_, i);
      if (terrain) {
        const auto [lower, upper] = terrain_.at(i, part_of(0, i), part_of(1, i), read<Floats>(&later_[i]));
        for (int h = 0; h < 2; ++h)
          ends.lower[h] =
              half_of(between(lower, upper, Floats{}), h) * field_.variables[*terrain].to_grid_units;
      }
#pragma GCC unroll 2
      for (std::ptrdiff_t h = 0; h < 2; ++h) {
        const Doubles low = ends.lower[h], high = ends.upper[h];
        put(lows, i + h * doubles,
            if_in(live, i + h * doubles, (Longs(low < high) & is_finite(high - low)) ? low : all_of(NAN),
                  all_of(NAN)));
        put(tops, i + h * doubles, high);
      }
    }
    return lanes_where(
        count, [&](auto i) { return (get(at[2], i) >= get(lows, i)) & (get(at[2], i) <= get(tops, i)); });
  }

 private:
  enum class Order : std::uint8_t { unknown, rising, doubtful };
  using OfTerms = std::array<KeptQuads, Heights::terms_max>;
  struct Levels2 {
    Doubles lower[2], upper[2];  // for `floats` lanes
  };
  // Components that follow each other in the brick, and lie at the same points.
  struct Asked {
    KeptQuads::Source source;
    std::ptrdiff_t dz;
    const Variable& first;
    int components;
    const double* factors;
    Lanes<double>* values;
  };
  // For each of those. One on faces that have no heights is alone, and has the next level too.
  struct Kept {
    Keys keys;
    std::array<KeptQuads, 3> quads;
    std::size_t variable = Sampler::the_wind;
  };
  struct alignas(64) Ups {
    Lanes<std::int32_t> cells{};
    Lanes<float> parts{};
  };

  KeptQuads::Source source_of(std::size_t variable) const {
    const std::size_t start = focus_->slots[variable].start;
    return {focus_->earlier + start, focus_->later + start, dy_};
  }
  Floats part_of(int axis, std::ptrdiff_t i) const { return read<Floats>(&places_[axis].parts[i]); }

  Levels2 heights_of(const OfTerms& kept, std::ptrdiff_t i) const {
    Levels2 sums{};
    for (int n = 0; n < terms_; ++n) {
      const auto [lower, upper] =
          kept[n].template at<are_steady>(i, part_of(0, i), part_of(1, i), read<Floats>(&later_[i]));
#pragma GCC unroll 2
      for (int h = 0; h < 2; ++h)
        sums.lower[h] += factors_[n] * half_of(lower, h), sums.upper[h] += factors_[n] * half_of(upper, h);
    }
    return sums;
  }

  // Returns the lanes that are within the brick and the window.
  LaneMask find_columns(int count, const Vecs& at, const Lanes<double>& times) {
    if (!is_usable_) return 0;
    const Focus& focus = *focus_;
    LaneMask live = first_lanes(count);
    if (focus.degrees_per_metre > 0) {
      const double south = focus.grid_latitudes[0], north = focus.grid_latitudes[1];
      live &= lanes_where(count, [&](auto i) { return (get(at[1], i) >= south) & (get(at[1], i) <= north); });
    }
    for (int a = 0; a < 2; ++a) live = places_[a].locate(focus.rulers[a], count, live, at[a]);
    LaneMask served = 0;
    for (std::ptrdiff_t i = 0; i < count; i += floats) {
      const auto weight = [&](auto first) {
        return (get(times, first) - focus.earlier_time) * focus.per_duration;
      };
      const Floats later = narrowed(weight(i), weight(i + doubles));
      const auto local = [&](int a) {
        const auto period = static_cast<std::uint32_t>(focus.rulers[a].cells);
        Words cell = read<Words>(&places_[a].cells[i]) - static_cast<std::uint32_t>(focus.first[a]);
        if (focus.rulers[a].periodic)
          cell = Ints(cell) < 0 ? cell + period : Ints(cell) >= focus.cells[a] ? cell - period : cell;
        put(locals_[a], i, cell);
        return cell;
      };
      const Words x = local(0), y = local(1);
      put(later_, i, later), put(columns_, i, x + y * static_cast<std::uint32_t>(dy_));
      const auto is_served = (later >= -time_weight_slack) & (later <= 1 + time_weight_slack) &
                             (x < static_cast<std::uint32_t>(focus.cells[0])) &
                             (y < static_cast<std::uint32_t>(focus.cells[1]));
      served |= LaneMask{lanes_of(Ints(is_served))} << i;
    }
    return live & served;
  }

  // Whether `floats` columns rise, at both snapshots, by more than interpolation can round away. Fill values
  // may lie under the rest.
  [[gnu::noinline]] Order order_from(std::ptrdiff_t first) const {
    const Ruler& guide = focus_->rulers[2];
    const auto size_max = static_cast<float>(2 * std::max(std::abs(guide.low), std::abs(guide.high)));
    const float rise_min = 1e-5f * size_max * static_cast<float>(terms_);
    Ints doubts{};
    for (const auto snapshot : {&KeptQuads::Source::earlier, &KeptQuads::Source::later}) {
      if (are_steady && snapshot == &KeptQuads::Source::later) break;
      Floats below = NAN - Floats{};
      for (std::ptrdiff_t k = 0; k <= last_; ++k) {
        Floats height{};
        for (int n = 0; n < terms_; ++n) {
          const Floats term =
              read<Floats>(sources_[n].*snapshot + k * dz_ + first) * static_cast<float>(factors_[n]);
          doubts |= Ints(magnitude(term) > size_max);
          height += term;
        }
        doubts |= Ints(magnitude(below) <= INFINITY) & ~Ints(height - below > rise_min);
        below = height;
      }
    }
    return lanes_of(doubts) == 0 ? Order::rising : Order::doubtful;
  }
  bool rises(std::size_t column) {
    Order& order = orders_[column / floats];
    if (order == Order::unknown) [[unlikely]]
      order = order_from(std::min<std::ptrdiff_t>(column / floats * floats, dz_ - floats));
    return order == Order::rising;
  }

  // Of the corners of all cells that begin in the same `floats` columns as this one.
  bool rises_round(std::size_t column) {
    Order& order = cell_orders_[column / floats];
    if (order == Order::unknown) [[unlikely]] {
      const std::size_t first = column / floats * floats, last = static_cast<std::size_t>(dz_) - 1, dy = dy_;
      const auto corners = {first, first + floats, first + dy, first + dy + floats};
      order = std::ranges::all_of(corners, [&](std::size_t at) { return rises(std::min(at, last)); })
                  ? Order::rising
                  : Order::doubtful;
    }
    return order == Order::rising;
  }

  void load_layer(int lane) {
    const std::ptrdiff_t cell = level_.cells[lane], column = columns_[lane];
    const std::ptrdiff_t below = std::max<std::ptrdiff_t>(cell - 1, 0), above = std::min(cell + 2, last_);
    for (int n = 0; n < terms_; ++n) {
      const KeptQuads::Source source = sources_[n];
      layer_[n].template load<1, are_steady>(lane, source, column + cell * dz_, dz_);
      if (heights_.are_of_faces)
        beyond_[n].template load<1, are_steady>(lane, source, column + below * dz_, (above - below) * dz_);
    }
  }

  // The next cell to try. One corner of the column is a guide to a level that is not near.
  std::int32_t better_cell(int lane, double z) const {
    const std::int32_t cell = level_.cells[lane];
    const double low = lows_[lane], high = highs_[lane];
    if (std::abs(2 * z - (low + high)) < 3 * (high - low)) return cell + (z < low ? -1 : 1);
    const auto at_corner = [&](std::ptrdiff_t k) {
      double sum = 0;
      for (int n = 0; n < terms_; ++n) sum += factors_[n] * sources_[n].earlier[columns_[lane] + k * dz_];
      return sum;
    };
    const double wanted = std::isnan(low) ? z : z + (at_corner(cell) - low);
    std::ptrdiff_t first = 0;
    for (std::ptrdiff_t rest = last_; rest > 1; rest -= rest / 2)
      first += at_corner(first + rest / 2) > wanted ? 0 : rest / 2;
    return static_cast<std::int32_t>(first);
  }

  static Floats part_between(const Doubles (&low)[2], const Doubles (&high)[2], const Doubles (&z)[2]) {
    return clamped(narrowed(z[0] - low[0], z[1] - low[1]) / narrowed(high[0] - low[0], high[1] - low[1]),
                   Floats{}, 1 + Floats{});
  }

  // Of `floats` lanes, those whose cells hold their z.
  unsigned try_layers(std::ptrdiff_t i, const Lanes<double>& zs) {
    const auto [low, high] = heights_of(layer_, i);
    const Doubles z[2] = {get(zs, i), get(zs, i + doubles)};
    const auto cell = read<Ints>(&level_.cells[i]);
    const Floats part = part_between(low, high, z);
    put(level_.parts, i, part);
    for (std::ptrdiff_t h = 0; h < 2; ++h)
      put(lows_, i + h * doubles, low[h]), put(highs_, i + h * doubles, high[h]);
    return ((at_most(low[0], z[0]) | at_most(low[1], z[1]) << doubles) | lanes_of(Ints(cell == 0))) &
           ((less(z[0], high[0]) | less(z[1], high[1]) << doubles) |
            lanes_of(Ints(cell == static_cast<std::int32_t>(last_ - 1)))) &
           lanes_of(Ints(part <= 1));
  }

  // Of `floats` lanes that have their cells. Returns those that meet no fill value.
  unsigned find_middles(std::ptrdiff_t i, const Lanes<double>& zs) {
    const auto [below, above] = heights_of(beyond_, i);
    const auto cell = read<Ints>(&level_.cells[i]);
    Doubles z[2], from[2], to[2];
    unsigned downs = 0, ups = 0;
#pragma GCC unroll 2
    for (std::ptrdiff_t h = 0; h < 2; ++h) {
      const Doubles low = get(lows_, i + h * doubles), high = get(highs_, i + h * doubles),
                    own = (low + high) / 2;
      z[h] = get(zs, i + h * doubles);
      from[h] = z[h] < own ? (below[h] + low) / 2 : own, to[h] = z[h] < own ? own : (high + above[h]) / 2;
      downs |= less(z[h], own) << h * doubles, ups |= less(own, z[h]) << h * doubles;
    }
    const Ints is_down = Ints(where(downs)) & Ints(cell > 0),
               is_up = Ints(where(ups)) & Ints(cell + 1 < static_cast<std::int32_t>(last_));
    const auto part = Floats(Ints(part_between(from, to, z)) & (is_down | is_up));
    put(middle_.cells, i, cell + is_down), put(middle_.parts, i, part);
    return lanes_of(Ints(part <= 1));
  }

  // Column::locate(). Returns those of `live` for which it could.
  LaneMask find_levels(int count, LaneMask live, const Lanes<double>& zs) {
    constexpr int tries_max = 4;
    live &= lanes_where(count, [&](auto i) { return is_finite(get(zs, i)); });
    each_of(layer_keys_.renew(count, live, [&](auto i) { return read<Ints>(&columns_[i]); }), [&](int lane) {
      const bool is_rising = rises_round(columns_[lane]);
      rising_ = (rising_ & ~(LaneMask{1} << lane)) | LaneMask{is_rising} << lane;
      load_layer(lane);
    });
    live &= rising_;
    LaneMask astray = live;
    for (int tries = 1; astray != 0; ++tries) {
      for (std::ptrdiff_t i = 0; i < count; i += floats)
        if ((astray >> i & first_lanes(floats)) != 0) astray &= ~(LaneMask{try_layers(i, zs)} << i);
      if (tries == tries_max) break;
      each_of(astray, [&](int lane) {
        const std::int32_t cell =
            std::clamp(better_cell(lane, zs[lane]), 0, static_cast<std::int32_t>(last_ - 1));
        if (std::exchange(level_.cells[lane], cell) != cell) return load_layer(lane);
        live ^= LaneMask{1} << lane, astray ^= LaneMask{1} << lane;
      });
    }
    live &= ~astray;
    if (!heights_.are_of_faces) return live;
    LaneMask known = 0;
    for (std::ptrdiff_t i = 0; i < count; i += floats) known |= LaneMask{find_middles(i, zs)} << i;
    return live & known;
  }

  // As heights.cpp's sample(), times the factors. Returns those of `live` for which it could.
  template <int dx>
  LaneMask sample(Kept& kept, const Asked asked, int count, LaneMask live) {
    const int faces = asked.first.on_faces_across.value_or(3);
    const std::ptrdiff_t dz = asked.dz;
    const Ups& up = faces == 2 || !heights_.are_of_faces ? level_ : middle_;
    const bool is_mean = faces == 2 && !heights_.are_of_faces;
    const auto cell_of = [&](int a, auto i) {  // a comparison that holds is -1
      return read<Words>(&locals_[a][i]) - (faces == a ? Words(part_of(a, i) > 0.5f) : Words{});
    };
    const auto own_part_of = [&](int a, auto i) {
      const Floats part = part_of(a, i);
      return faces != a ? part : part > 0.5f ? part - 0.5f : part + 0.5f;
    };
    for (std::ptrdiff_t i = 0; i < count && faces < 2; i += floats)
      live &=
          ~(LaneMask{lanes_of(Ints(cell_of(faces, i) >= static_cast<std::uint32_t>(focus_->cells[faces])))}
            << i);
    const LaneMask moved = kept.keys.renew(count, live, [&](auto i) {
      return cell_of(0, i) * dx + cell_of(1, i) * static_cast<std::uint32_t>(asked.source.dy) +
             read<Words>(&up.cells[i]) * static_cast<std::uint32_t>(dz);
    });
    const auto load = [&](int parts, std::ptrdiff_t apart) {
      each_of(moved, [&](int lane) {
        const std::ptrdiff_t offset = kept.keys.keys[lane];
#pragma GCC unroll 3
        for (int n = 0; n < parts; ++n)
          kept.quads[n].template load<dx>(lane, asked.source, offset + n * apart, dz);
      });
    };
    is_mean                 ? load(2, dz)
    : asked.components == 1 ? load(1, 1)
    : asked.components == 2 ? load(2, 1)
                            : load(3, 1);
    LaneMask finite = 0;
    for (std::ptrdiff_t i = 0; i < count; i += floats) {
      const Floats x = own_part_of(0, i), y = own_part_of(1, i), later = read<Floats>(&later_[i]),
                   part = read<Floats>(&up.parts[i]);
      const auto at = [&](int n, Floats z) {
        const auto [lower, upper] = kept.quads[n].at(i, x, y, later);
        return between(lower, upper, z);
      };
      Floats sum{};
      for (int c = 0; c < asked.components; ++c) {
        const Floats value =
            is_mean ? between(at(0, 0.5f + Floats{}), at(1, 0.5f + Floats{}), part) : at(c, part);
        put(asked.values[c], i, half_of(value, 0) * asked.factors[c]);
        put(asked.values[c], i + doubles, half_of(value, 1) * asked.factors[c]);
        sum += value;
      }
      finite |= LaneMask{lanes_of(Ints(magnitude(sum) < __builtin_inff()))} << i;
    }
    return live & finite;
  }

  const Description& field_;
  const Heights& heights_;
  const int terms_;
  const std::ptrdiff_t last_;
  std::array<double, Heights::terms_max> factors_{};

  // Of the focus.
  const Focus* focus_ = nullptr;
  bool is_usable_ = false;
  std::ptrdiff_t dy_ = 0, dz_ = 0;
  std::array<KeptQuads::Source, Heights::terms_max> sources_{};
  std::vector<Order> orders_, cell_orders_;  // of each `floats` columns, and of the cells that begin there

  // Of the call in hand.
  std::array<PlacesOfLanes, 2> places_;
  alignas(64) std::array<Lanes<std::int32_t>, 2> locals_{};  // the cells, counted from the brick's first
  alignas(64) Lanes<std::uint32_t> columns_{};               // their offsets within a level
  alignas(64) Lanes<float> later_{};
  alignas(64) Lanes<double> lows_{}, highs_{};  // of the cells of level_
  Ups level_, middle_;                          // as Column::Found

  // The keys of these are columns. Those of a lane's layer are loaded anew whenever its level changes.
  Keys layer_keys_, wall_keys_;
  LaneMask rising_ = 0;
  OfTerms layer_, beyond_;  // the two levels round z, and the next one on either side
  OfTerms ends_;            // the first level and the last
  KeptQuads terrain_;
  std::array<Kept, 3> winds_;
  std::array<Kept, 4> scalars_;  // by variable, modulo their number
};

inline std::shared_ptr<KeptHeights> make_kept_heights(const Focus& focus) {
  const Description& field = *focus.field;
  if (std::ranges::all_of(field.vertical.heights->terms,
                          [&](std::uint32_t term) { return field.variables[term].steady; }))
    return std::make_shared<HeightsInVectors<true>>(focus);
  return std::make_shared<HeightsInVectors<false>>(focus);
}
