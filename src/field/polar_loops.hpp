// The loops of polar.cpp, for one instruction set (base/vectors.hpp).

#include "field/vectors/lanes.hpp"
#include "field/vectors/maths.hpp"
// The formulas need those.
#include "field/sphere_formulas.hpp"
#include "field/stage_formulas.hpp"

inline void go_to_plane(Paths& paths) {
  each(paths.padded, [&](auto i) {
    const Reals<3> from = PolarPlane(get(paths.signs, i), paths.radius).from_sphere(get(paths.places, i));
    const Doubles none = all_of(Stride::empty_sum);
    put(paths.from, i, from), put(paths.probes, i, from), put(paths.sums, i, {none, none, none});
  });
}

inline void go_to_sphere(Paths& paths, double ahead) {
  each(paths.padded, [&](auto i) {
    put(paths.places, i, PolarPlane(get(paths.signs, i), paths.radius).to_sphere(get(paths.probes, i)));
    put(paths.times, i, get(paths.starts, i) + ahead);
  });
}

[[gnu::flatten]] inline void take_stage(Paths& paths, const Scheme& scheme, int stage, double dt) {
  const Stride stride(scheme, stage, dt);
  each(paths.padded, [&](auto i) {
    const Reals<3> slope =
        PolarPlane(get(paths.signs, i), paths.radius).slope(get(paths.probes, i), get(paths.winds, i));
    Reals<3> sum = get(paths.sums, i);
    const auto along = [&](int a) { return stride.take(get(paths.from[a], i), slope[a], sum[a]); };
    put(paths.probes, i, {along(0), along(1), along(2)});
    put(paths.sums, i, sum);
  });
}
