// The loops of add_altitudes(), for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"
#include "field/vectors/maths.hpp"

// Up to lanes_max columns of a brick, which follow each other. Each inner loop is over a level.
class Integration {
 public:
  Integration(const Bricks& bricks, const Levels& levels, const Box& box, float* values, std::size_t first)
      : levels_(levels),
        is_hybrid_(bricks.field().vertical.is_hybrid()),
        stride_(std::size_t{1} * box.size[0] * box.size[1]),
        count_(static_cast<int>(std::min<std::size_t>(stride_ - first, lanes_max))),
        temperatures_(values + bricks.start_of(*bricks.field().vertical.temperature, box) + first),
        means_(values + bricks.start_of(bricks.field().variables.size(), box) + first) {
    const std::uint32_t ground = *bricks.field().vertical.surface_pressure;
    const float* const given = values + bricks.start_of(ground, box) + first;
    for (int i = 0; i < lanes_max; ++i) {
      const double here = given[std::min(i, count_ - 1)] * bricks.field().variables[ground].to_grid_units;
      grounds_[i] = levels_.can_stand_on(here) ? here : std::numeric_limits<double>::quiet_NaN();
    }
  }

  // From the lowest level up. Between two, the temperature is linear in the logarithm of the pressure.
  void climb() {
    alignas(64) Lanes<double> ascents{}, lower_ascents{}, sums{}, below{};
    alignas(64) Lanes<float> level{};
    for (std::int32_t k = levels_.cells; k >= 0; --k) {
      const bool is_lowest = k == levels_.cells;
      if (!is_lowest) find_ascents(k, ascents);
      copy(temperatures_ + k * stride_, level.data());
      if (!is_hybrid_) fill_under_the_ground(k, level);
      each(count_, [&](auto i) {
        const Doubles given = widened(read<HalfFloats>(&level[i])), kelvins = given > 0 ? given : all_of(NAN);
        const Doubles ascent = get(ascents, i);
        const Doubles sum = get(sums, i) + (get(below, i) + kelvins) / 2 * (ascent - get(lower_ascents, i));
        put(sums, i, sum), put(below, i, kelvins), put(lower_ascents, i, ascent);
        put(level, i, narrowed(is_lowest ? kelvins : sum / ascent));
      });
      copy(level.data(), means_ + k * stride_);
    }
  }

 private:
  void copy(const float* from, float* to) const {
    if (count_ < lanes_max) return static_cast<void>(std::copy_n(from, count_, to));
    for (int i = 0; i < lanes_max; i += floats) write(to + i, read<Floats>(from + i));
  }

  // A fill value under the ground takes the one above it.
  void fill_under_the_ground(std::int32_t k, Lanes<float>& level) const {
    LaneMask known = 0;
    for (int i = 0; i < count_; i += floats)
      known |= LaneMask{lanes_of(Ints(magnitude(read<Floats>(&level[i])) <= INFINITY))} << i;
    each_of(~known & first_lanes(count_), [&](int i) {
      for (std::int32_t from = k;
           from > 0 && std::isnan(level[i]) && is_buried(levels_.z_of(from, 0), grounds_[i]);)
        level[i] = temperatures_[--from * stride_ + i];
    });
  }

  // As Levels::ascent().
  void find_ascents(std::int32_t k, Lanes<double>& ascents) const {
    if (!is_hybrid_) return fill(count_, ascents, [&](auto) { return all_of(levels_.ascent(k, 0)); });
    const auto z_of = [&](std::int32_t level, auto i) {
      return double{levels_.ap[level]} + double{levels_.b[level]} * get(grounds_, i);
    };
    fill(count_, ascents, [&](auto i) { return detail::log(z_of(levels_.cells, i) / z_of(k, i)); });
  }

  const Levels& levels_;
  const bool is_hybrid_;
  const std::size_t stride_;  // from level to level
  const int count_;
  const float* const temperatures_;
  float* const means_;
  alignas(64) Lanes<double> grounds_;
};

[[gnu::flatten]] inline void integrate(const Bricks& bricks, const Box& box, float* values) {
  const Levels levels(bricks);
  for (std::size_t first = 0; first < std::size_t{1} * box.size[0] * box.size[1]; first += lanes_max)
    Integration(bricks, levels, box, values, first).climb();
}
