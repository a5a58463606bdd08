// The loops of spread.cpp, for one instruction set (base/vectors.hpp).

// Doubles hold these whole numbers exactly, so it agrees with points_around().
inline void locate(const Ratio& ratio, const Box& box, Weights& weights) {
  const auto start = static_cast<double>(box.first[0] * ratio.per_column - ratio.before -
                                         ratio.points_around(box).first * ratio.whole);
  const auto step = static_cast<double>(ratio.per_column), whole = static_cast<double>(ratio.whole);
  const double per_whole = 1 / whole;
  Doubles columns = widened(read<HalfInts>(&iota));
  for (std::size_t x = 0; x < weights.parts.size(); x += doubles, columns += doubles) {
    const Doubles place = start + columns * step;
    const HalfInts points = truncated((place + 0.5) * per_whole);
    write(&weights.western[x], points);
    write(&weights.parts[x], narrowed((place - widened(points) * whole) * per_whole));
  }
}

// A vector that is carried along the ring, from one point to the next, turns by `angle` against the east. The
// series are as good as a float up to a right angle.
inline void turn(float angle, Weights& weights) {
  for (const int side : {0, 1}) {
    for (std::size_t x = 0; x < weights.parts.size(); x += floats) {
      const Floats steps = read<Floats>(&weights.parts[x]) - static_cast<float>(side),
                   weight = 1 - magnitude(steps);
      const Floats by = steps * angle, a = by * by;
      const Floats cosine =
          1 - a * (1.f / 2 - a * (1.f / 24 - a * (1.f / 720 - a * (1.f / 40320 - a * (1.f / 3628800)))));
      const Floats sine =
          by * (1 - a * (1.f / 6 -
                         a * (1.f / 120 - a * (1.f / 5040 - a * (1.f / 362880 - a * (1.f / 39916800.f))))));
      write(&weights.cosines[side][x], weight * cosine), write(&weights.sines[side][x], weight * sine);
    }
  }
}

// Each place is below `floats`.
inline Floats pick(const float* points, Ints places) {
#if TW_VECTOR_BYTES == 64
  return _mm512_permutexvar_ps(Raw(places), read<Floats>(points));
#elif TW_VECTOR_BYTES == 32
  return _mm256_permutevar8x32_ps(read<Floats>(points), Raw(places));
#else
  return Floats{points[places[0]], points[places[1]], points[places[2]], points[places[3]]};
#endif
}

// The values on either side of some columns. A column that is on a point has that one on both sides, so a
// missing neighbour does it no harm.
struct Sides {
  Floats west, east;

  // A ring has no more points than there are columns, so a register's columns need only one more neighbouring
  // point.
  static Sides of(const float* points, const Weights& weights, std::size_t x, Fill fill) {
    const float* const near = points + weights.western[x];
    const Ints places = read<Ints>(&weights.western[x]) - weights.western[x];
    Floats west = pick(near, places),
           east = read<Floats>(&weights.parts[x]) == 0 ? west : pick(near + 1, places);
    if (fill == Fill::missing) return {west, east};
    west = magnitude(west) <= INFINITY ? west : fill == Fill::still ? Floats{} : east;
    east = magnitude(east) <= INFINITY ? east : fill == Fill::still ? Floats{} : west;
    return {west, east};
  }
};

// One register's worth of a[0], b[0], c[0], a[1] and so on; with two components, without c.
template <int components, int part, int... n>
Floats interleaved(Floats a, Floats b, Floats c, std::integer_sequence<int, n...>) {
  constexpr int first = part * floats;
  const Floats two = __builtin_shufflevector(
      a, b, ((first + n) / components + ((first + n) % components == 1 ? floats : 0))...);
  return __builtin_shufflevector(two, c,
                                 ((first + n) % components == 2 ? floats + (first + n) / components : n)...);
}

// The components' points are `room` apart.
template <int components>
[[gnu::flatten]] void spread_row(const float* points, std::size_t room, const Weights& weights, Fill fill,
                                 std::size_t width, float* row) {
  for (std::size_t x = 0; x < width; x += floats) {
    const auto of = [&](const std::vector<float>& all) { return read<Floats>(&all[x]); };
    const Sides last = Sides::of(points + (components - 1) * room, weights, x, fill);
    const Floats straight = last.west + of(weights.parts) * (last.east - last.west);
    float rest[components * floats];
    float* const to = x + floats <= width ? row + components * x : rest;
    if constexpr (components == 1) {
      write(to, straight);
    } else {
      const Sides u = Sides::of(points, weights, x, fill), v = Sides::of(points + room, weights, x, fill);
      const auto &cosines = weights.cosines, &sines = weights.sines;
      const Floats east = (of(cosines[0]) * u.west + of(sines[0]) * v.west) +
                          (of(cosines[1]) * u.east + of(sines[1]) * v.east);
      const Floats north = (of(cosines[0]) * v.west - of(sines[0]) * u.west) +
                           (of(cosines[1]) * v.east - of(sines[1]) * u.east);
      constexpr std::make_integer_sequence<int, floats> all;
      write(to, interleaved<components, 0>(east, north, straight, all));
      write(to + floats, interleaved<components, 1>(east, north, straight, all));
      if constexpr (components == 3)
        write(to + std::ptrdiff_t{2} * floats, interleaved<3, 2>(east, north, straight, all));
    }
    if (to == rest) std::copy_n(rest, components * (width - x), row + components * x);
  }
}
