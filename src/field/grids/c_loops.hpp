// The loops of a C-grid, for one instruction set (base/vectors.hpp).

#include "field/grids/mesh_loops.hpp"
// It needs those.
#include "field/grids/c_formulas.hpp"

inline Reals<3> fluxes_of(const MeshCells& cells, std::ptrdiff_t i, const Reals<3>& parts,
                          Doubles later_weight) {
  const auto six = [&](std::size_t first) {
    const auto* const v = &cells.values[first];
    return Reals<6>{get(v[0], i), get(v[1], i), get(v[2], i), get(v[3], i), get(v[4], i), get(v[5], i)};
  };
  return fluxes_at(six(0), six(6), parts, later_weight);
}

inline Doubles part_in_layer(const MeshCells& cells, std::ptrdiff_t i, Doubles z) {
  return part_of_layer(z, get(cells.start, i), get(cells.per_thickness, i));
}

// NaN if the time is not the window's.
inline Doubles later_weight_at(const Focus& focus, Doubles time) {
  const Doubles weight = widened(narrowed((time - focus.earlier_time) * focus.per_duration));
  return ((weight >= double{-time_weight_slack}) & (weight <= double{1 + time_weight_slack})) ? weight
                                                                                              : all_of(NAN);
}

inline void find_later_weights(const Focus& focus, int count, const Lanes<double>& times,
                               Lanes<double>& weights) {
  fill(count, weights, [&](auto i) { return later_weight_at(focus, get(times, i)); });
}

// Returns the lanes left undone.
[[gnu::flatten]] inline LaneMask sample_winds(const MeshCells& cells, const Focus& focus, int count,
                                              const Vecs& at, const Lanes<double>& times, Vecs& winds) {
  return ~lanes_where(count, [&](auto i) {
    const auto [s, t] = parts_of(cells, i, at);
    const Quad quad = quad_of(cells, i);
    const Reals<3> fluxes = fluxes_of(cells, i, {s, t, part_in_layer(cells, i, get(at[2], i))},
                                      later_weight_at(focus, get(times, i)));
    const Reals<3> wind =
        wind_of(fluxes, quad.along_x(t), quad.along_y(s), metres_at(get(at[1], i), cells.radius));
    put(winds, i, wind);
    return are_finite(wind[0], wind[1], wind[2]);
  });
}

inline Longs is_in_column(const MeshCells& cells, std::ptrdiff_t i, Doubles column, Doubles row) {
  const Doubles s = column - get(cells.origins[0], i), t = row - get(cells.origins[1], i);
  return Longs((s >= 0) & (s < 1) & (t >= 0) & (t < 1));
}

// This and the next return the lanes whose probes are not in their cells.
[[gnu::flatten]] inline LaneMask begin_paths(const MeshCells& cells, int count, const Vecs& from,
                                             Paths& paths) {
  return ~lanes_where(count, [&](auto i) {
    const auto [s, t] = parts_of(cells, i, from);
    const Reals<3> start = {get(cells.origins[0], i) + s, get(cells.origins[1], i) + t, get(from[2], i)};
    const Doubles none = all_of(Stride::empty_sum);
    put(paths.starts, i, start), put(paths.probes, i, start), put(paths.sums, i, {none, none, none});
    return is_in_column(cells, i, start[0], start[1]);
  });
}

[[gnu::flatten]] inline LaneMask take_stage(const MeshCells& cells, const Focus& focus, const Scheme& scheme,
                                            int stage, double dt, int count, const Lanes<double>& times,
                                            Paths& paths) {
  const Stride stride(scheme, stage, dt);
  const double ahead = dt * scheme.when[stage];
  const auto take = [&](auto i, bool has_layers) {
    const Reals<3> parts = {get(paths.probes[0], i) - get(cells.origins[0], i),
                            get(paths.probes[1], i) - get(cells.origins[1], i),
                            part_in_layer(cells, i, get(paths.probes[2], i))};
    const auto& v = cells.values;
    const Reals<3> slope =
        slope_in({get(v[12], i), get(v[13], i), get(v[14], i), get(v[15], i)},
                 fluxes_of(cells, i, parts, later_weight_at(focus, get(times, i) + ahead)), parts);
    const auto along = [&](int a) {
      Doubles sum = get(paths.sums[a], i);
      const Doubles probe = stride.take(get(paths.starts[a], i), slope[a], sum);
      put(paths.sums[a], i, sum), put(paths.probes[a], i, probe);
      return probe;
    };
    const Doubles column = along(0), row = along(1);
    if (!has_layers) return is_in_column(cells, i, column, row);
    const Doubles z = along(2), from_z = get(paths.starts[2], i);
    return is_in_column(cells, i, column, row) & is_finite(z) &
           Longs(((z > get(cells.start, i)) | (z >= from_z)) & ((z < get(cells.stop, i)) | (z <= from_z)));
  };
  return focus.components == 3 ? ~lanes_where(count, [&](auto i) { return take(i, true); })
                               : ~lanes_where(count, [&](auto i) { return take(i, false); });
}

// Moves the lanes that are `done` to the ends of their paths.
[[gnu::flatten]] inline void end_paths(const MeshCells& cells, int count, LaneMask done, Paths& paths,
                                       Vecs& positions) {
  each(count, [&](auto i) {
    const Quad quad = quad_of(cells, i);
    const Doubles column = get(paths.probes[0], i), row = get(paths.probes[1], i);
    const auto [s, t] =
        within({column - get(cells.origins[0], i), row - get(cells.origins[1], i)}, margin_of(quad));
    const Reals<2> to = quad.at(s, t);
    const auto is_still = (column == get(paths.starts[0], i)) & (row == get(paths.starts[1], i));
    put(paths.probes[0], i, is_still ? get(positions[0], i) : to[0]);
    put(paths.probes[1], i, is_still ? get(positions[1], i) : to[1]);
  });
  keep_done(count, done, paths.probes, positions);
}
