// A part of air_loops.hpp: a lower bound on heights in the brick in focus, where z is a pressure.

// Every height there is finite, and at least this times log(ground / z), less rounding. It is 0 if the brick
// has a gap in its altitudes, or has air so odd that nothing is promised.
//
// A level's altitude is a mean of the brick's temperatures times its ascent. Within a layer, the skew takes
// at most the share (warmest - coldest) / (warmest + coldest) from that.
inline double least_scale_height(const Focus& focus, const Levels& levels, std::size_t temperature,
                                 std::ptrdiff_t levels_to_means) {
  const std::ptrdiff_t columns = focus.scalar_strides[2], points = columns * (levels.cells + 1);
  if (columns < floats) return 0;
  const auto each_register = [&](const float* values, std::ptrdiff_t count, auto take) {
    for (std::ptrdiff_t i = 0; i + floats < count; i += floats) take(read<Floats>(values + i));
    take(read<Floats>(values + count - floats));
  };
  Floats lows = INFINITY + Floats{}, highs{};
  Ints are_known = ~Ints{};
  for (const float* snapshot : {focus.earlier, focus.later}) {
    const float* const kelvins = snapshot + focus.slots[temperature].start;
    // A gap at any level leaves the highest without a mean. A NaN under the ground is no gap, and is passed
    // over.
    each_register(kelvins + (levels_to_means + AirColumn::first_level(levels)) * columns, columns,
                  [&](Floats means) { are_known &= means < INFINITY; });
    each_register(kelvins, points, [&](Floats these) {
      lows = these < lows ? these : lows, highs = these > highs ? these : highs;
    });
  }
  double coldest = INFINITY, warmest = 0;
  for (int i = 0; i < floats; ++i) {
    if (are_known[i] == 0) return 0;
    coldest = std::min<double>(coldest, lows[i]), warmest = std::max<double>(warmest, highs[i]);
  }
  return coldest > 50 && warmest < 1000 ? metres_per_kelvin * coldest * 2 * coldest / (coldest + warmest) : 0;
}
