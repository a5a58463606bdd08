// The loops of an A-grid, for one instruction set (base/vectors.hpp).

#include "field/grids/mesh_loops.hpp"

[[gnu::flatten]] inline void count_cells(const MeshCells& cells, int count, const Vecs& at,
                                         InCells& counted) {
  each(count, [&](auto i) {
    const auto [s, t] = parts_of(cells, i, at);
    put(counted.parts[0], i, s), put(counted.parts[1], i, t);
    put(counted.positions, i, {get(cells.origins[0], i) + s, get(cells.origins[1], i) + t, get(at[2], i)});
  });
}

// Returns the lanes left undone.
[[gnu::flatten]] inline LaneMask turn(const MeshCells& cells, int count, const InCells& counted,
                                      const Lanes<double>& latitudes, Vecs& winds) {
  const double oblateness = cells.field->mesh->oblateness.value_or(0);
  return ~lanes_where(count, [&](auto i) {
    const Quad quad = quad_of(cells, i);
    const auto [east, north] = turned(
        {get(winds[0], i), get(winds[1], i)}, quad.along_x(get(counted.parts[1], i)),
        quad.along_y(get(counted.parts[0], i)), metres_at(get(latitudes, i), cells.radius), oblateness);
    put(winds[0], i, east), put(winds[1], i, north);
    return is_finite(east + north);
  });
}

// A lane that samples too near a pole, or goes astray, is left undone.
[[gnu::flatten]] inline LaneMask take_stages(decltype(Kernels::wind) wind, Focus& focus, const Scheme& scheme,
                                             int count, Vecs& positions, const Lanes<double>& times,
                                             double dt) {
  const double degrees_per_metre = focus.degrees_per_metre,
               latitude_max = degrees_per_metre > 0 ? polar_latitude : INFINITY;
  alignas(64) Vecs probes, slopes, sums;
  alignas(64) Lanes<double> when;
  each(lanes_max, [&](auto i) { put(probes, i, get(positions, i)); });
  LaneMask done = first_lanes(count);
  for (int stage = 0; stage < scheme.stages; ++stage) {
    fill(lanes_max, when, [&, ahead = dt * scheme.when[stage]](auto i) { return get(times, i) + ahead; });
    done &= ~wind(focus, count, probes, when, slopes);
    const Stride stride(scheme, stage, dt);
    done &= lanes_where(count, [&](auto i) {
      const Doubles latitude = get(probes[1], i), none = all_of(Stride::empty_sum);
      Reals<3> slope = get(slopes, i), sum = stage == 0 ? Reals<3>{none, none, none} : get(sums, i);
      if (degrees_per_metre > 0) to_degrees(slope[0], slope[1], latitude, degrees_per_metre);
      const auto along = [&](int a) { return stride.take(get(positions[a], i), slope[a], sum[a]); };
      const Reals<3> probe = {along(0), along(1), along(2)};
      put(probes, i, probe), put(sums, i, sum);
      return (magnitude(latitude) <= latitude_max) & are_finite(probe[0], probe[1], probe[2]);
    });
    each_of(first_lanes(count) & ~done, [&](int lane) { probes[0][lane] = NAN; });
  }
  keep_done(count, done, probes, positions);
  return first_lanes(count) & ~done;
}
