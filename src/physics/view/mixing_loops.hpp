// The loops of field_mixing.cpp, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"
#include "field/vectors/maths.hpp"
#include "field/vectors/randoms.hpp"

[[gnu::flatten]] inline LaneMask draw_below(LaneMask lanes, double chance, Random* randoms) {
  return lanes & lanes_where(std::bit_width(lanes), [&](auto i) {
           Randoms these(randoms + i);
           const Doubles number = these.uniform(lanes, i);
           these.store(randoms + i);
           return number < chance;
         });
}

// As FieldView::try_diffuse(). It takes the lanes that are between the walls after their horizontal jump, and
// whose reads the kernels can make.
[[gnu::flatten]] inline LaneMask diffuse(const Medium& medium, LaneMask lanes, Vecs& positions,
                                         const Lanes<double>& times, const Lanes<double>& dt,
                                         const Lanes<double>& horizontal, const Lanes<double>& vertical,
                                         Random* randoms) {
  const field::Levels& levels = medium.levels;
  const double pascals = medium.vertical.pascals_per_unit;
  const int count = static_cast<int>(std::bit_width(lanes) + 7) & ~7;
  const bool has_walls = levels.cells > 0;
  const LaneMask all = field::first_lanes(count);
  const LaneMask jumping = lanes & lanes_where(count, [&](auto i) { return get(horizontal, i) > 0; });
  const LaneMask rising =
      has_walls ? lanes & lanes_where(count, [&](auto i) { return get(vertical, i) != 0; }) : 0;
  LaneMask done = lanes & ~(medium.may_jump ? 0 : jumping) & ~(medium.may_rise ? 0 : rising);
  Doubles last_variance{}, last_root{};  // most often all lanes have the same, and a root is slow
  const auto metres = [&](LaneMask moving, const Lanes<double>& diffusivities, auto i) {
    const Doubles variance = if_in(moving, i, 2 * get(diffusivities, i) * magnitude(get(dt, i)), Doubles{});
    if (differing(Words(variance), Words(last_variance)) != 0)
      last_variance = variance, last_root = square_root(variance);
    return last_root;
  };

  alignas(64) Vecs to;
  alignas(64) Lanes<double> east, north, up, lows, highs;
  alignas(64) Lanes<Random> drawn;
  alignas(64) Vecs words;
  each(count, [&](auto i) {
    Randoms these(randoms + i);
    if ((jumping & rising) == all)  // then no draw needs a mask
      put(words, i, {Doubles(these.bits()), Doubles(these.bits()), Doubles(these.bits())});
    else
      put(words, i, {these.word(jumping, i), these.word(jumping, i), these.word(rising, i)});
    these.store(&drawn[i]);
  });
  for (std::ptrdiff_t i = jumping != 0 ? count : 0; i < field::lanes_max; i += doubles)
    put(to, i, get(positions, i));
  if (jumping != 0) {
    make_normals(words[0], count, east), make_normals(words[1], count, north);
    each(count, [&](auto i) {
      const Doubles length = metres(jumping, horizontal, i);
      put(east, i, length * get(east, i)), put(north, i, length * get(north, i));
    });
    const Doubles rate = all_of(medium.degrees_per_metre);  // what follows is Field::moved()
    fill(count, to[0], [&](auto i) {
      return detail::moved_x(get(positions[0], i), get(positions[1], i), get(east, i), get(north, i), rate);
    });
    fill(count, to[1],
         [&](auto i) { return detail::moved_y(get(positions[1], i), get(east, i), get(north, i), rate); });
    fill(count, to[2], [&](auto i) { return get(positions[2], i) + 0; });
    each_of(all & ~jumping, [&](int i) { set_lane(to, i, lane_of(positions, i)); });
  }

  if (has_walls && medium.vertical.has_uneven_walls()) {
    medium.air.walls(all, to, times, lows, highs);
  } else {
    each(count, [&](auto i) {
      put(lows, i, all_of(levels.z_of(0, 0))), put(highs, i, all_of(levels.z_of(levels.cells, 0)));
    });
  }
  const auto between_walls = [&](const Lanes<double>& zs) {
    return lanes_where(count,
                       [&](auto i) { return (get(zs, i) >= get(lows, i)) & (get(zs, i) <= get(highs, i)); });
  };
  if (has_walls) done &= between_walls(to[2]);

  if (rising != 0) {
    make_normals(words[2], count, up);
    if (pascals == 0) {
      fill(count, up, [&](auto i) { return get(to[2], i) + metres(rising, vertical, i) * get(up, i); });
    } else {
      // A variance that is a rounding above this goes alone.
      done &= ~rising | lanes_where(count, [&](auto i) {
        const Doubles variance = 2 * get(vertical, i) * magnitude(get(dt, i));
        return (variance >= 0) & (variance <= detail::short_jump_max * detail::short_jump_max) &
               (get(to[2], i) > 0);
      });
      Lanes<double>&densities = east, &densities_above = north;
      alignas(64) Lanes<double> zs;
      medium.air.densities(all, to, times, densities);
      each(count, [&](auto i) { put(zs, i, get(to[2], i)), put(to[2], i, get(zs, i) * detail::just_above); });
      medium.air.densities(all, to, times, densities_above);
      each(count, [&](auto i) {  // as detail::spread_in() and detail::jump_along()
        const auto spread_in = [&](Doubles density) {
          const Doubles weight = field::gravity * density,
                        per_metre = pascals == 1 ? weight : weight / pascals;
          return get(vertical, i) * magnitude(get(dt, i)) * per_metre * per_metre;
        };
        const Doubles z = get(zs, i), here = spread_in(get(densities, i)),
                      above = spread_in(get(densities_above, i));
        put(up, i, z + ((here - above) / (0.001 * z) + square_root(2 * here) * get(up, i)));
        put(to[2], i, z);
      });
    }
    done &= ~rising | lanes_where(count, [&](auto i) { return is_finite(get(up, i)); });
    each_of(done & rising & ~between_walls(up), [&](int i) {
      up[i] = rebound(up[i], {lows[i], highs[i]}, medium.vertical);
    });
    if (medium.vertical.pressures) {  // Metropolis' rule
      Lanes<double>&here = east, &there = north;
      alignas(64) const Vecs ends = {to[0], to[1], up};
      medium.air.densities(all, to, times, here);
      medium.air.densities(all, ends, times, there);
      done &= ~rising | lanes_where(count, [&](auto i) { return is_finite(get(here, i) + get(there, i)); });
      each_of(done & rising,
              [&](int i) { up[i] = drawn[i].uniform() * here[i] < there[i] ? up[i] : to[2][i]; });
    }
    fill(count, to[2], [&](auto i) { return if_in(rising, i, get(up, i), get(to[2], i)); });
  }

  each_of(all & ~done, [&](int i) { drawn[i] = randoms[i], set_lane(to, i, lane_of(positions, i)); });
  each(count, [&](auto i) {
    put(positions, i, get(to, i));
    for (const std::ptrdiff_t half : {i, i + doubles / 2}) {
      const auto states = read<LongWords>(&drawn[half]);
      std::memcpy(static_cast<void*>(randoms + half), &states, sizeof states);
    }
  });
  return lanes & ~done;
}
