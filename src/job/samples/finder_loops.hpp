// The loops of SampleFinder, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"

inline Doubles within(Doubles x, double most) { return clamped(x, all_of(-most), all_of(most)); }

// Of half an angle of up to 180 degrees, to 1e-9. It is several times as fast as the library.
inline Doubles half_sine(Doubles degrees) {
  const Doubles x = degrees * (maths::degree / 2), s = x * x;
  return x * (1 + s * (-1.0 / 6 +
                       s * (1.0 / 120 +
                            s * (-1.0 / 5040 + s * (1.0 / 362'880 +
                                                    s * (-1.0 / 39'916'800 + s * (1.0 / 6'227'020'800)))))));
}

inline void find_boxes(const SampleFinder::Particles& particles, int count, double bands_per_degree,
                       Step window, Boxes& boxes) {
  const double per_window = 1.0 / window;
  each(count, [&](auto i) {
    const Doubles turns = within(get(particles.lons, i), 1000) * (1.0 / 360) + 3;
    const Doubles steps = widened(read<HalfInts>(&particles.steps[i]));
    put(boxes.bands, i, truncated((within(get(particles.lats, i), 90) + 90) * bands_per_degree));
    put(boxes.turns, i, turns - widened(truncated(turns)));
    put(boxes.windows, i, truncated((steps - 0.5) * per_window));
  });
}

// By the haversine formula.
inline LaneMask in_their_circles(const Pairs& pairs, double chord_squared) {
  return field::first_lanes(pairs.count) & lanes_where(pairs.count, [&](auto i) {
           const Doubles north = get(pairs.north, i), further = get(pairs.east, i);
           const Doubles east = further - 360.0 * (widened(truncated(further * (1.0 / 360) + 8.5)) - 8);
           const Doubles up = half_sine(north), across = half_sine(east), own = get(pairs.cosine, i);
           const Doubles cosine =
               own * (1 - 2 * up * up) - get(pairs.sine, i) * 2 * up * square_root(1 - up * up);
           return (magnitude(north) <= widened(read<HalfFloats>(&pairs.up[i]))) &
                  (magnitude(east) <= widened(read<HalfFloats>(&pairs.across[i]))) &
                  (4 * (up * up + own * cosine * across * across) <= chord_squared);
         });
}
