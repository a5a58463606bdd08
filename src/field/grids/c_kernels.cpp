// A C-grid's kernels. A lane keeps its cell's faces for as long as it is there.
#include "field/grids/c_cell.hpp"
#include "field/stages.hpp"

namespace tidewright::field::c_grid {
namespace {

[[gnu::always_inline]] inline Faces faces_of(const MeshCells& cells, int n) {
  const auto& v = cells.values;
  return {{v[0][n], v[1][n], v[2][n], v[3][n], v[4][n], v[5][n]},
          {v[6][n], v[7][n], v[8][n], v[9][n], v[10][n], v[11][n]}};
}

// NaN if the time is not the window's.
[[gnu::always_inline]] inline double later_weight_at(double time, double earlier_time, double per_duration) {
  const double weight = static_cast<float>((time - earlier_time) * per_duration);
  return (weight >= -time_weight_slack) & (weight <= 1 + time_weight_slack) ? weight : NAN;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] LaneMask sample_winds(
    const MeshCells& __restrict cells, const Focus& __restrict focus, int count, const Vecs& __restrict at,
    const Lanes<double>& __restrict times, Vecs& __restrict winds) {
  LaneMask undone = 0;
  for (int n = 0; n < in_whole_vectors(count); ++n) {
    const auto [s, t] = cells.parts(n, at);
    const Quad quad = cells.quad(n);
    const Vec fluxes =
        faces_of(cells, n).at({s, t, cells.layer(n).part(at[2][n])},
                              later_weight_at(times[n], focus.earlier_time, focus.per_duration));
    const Vec wind = wind_of(fluxes, quad.along_x(t), quad.along_y(s), metres_at(at[1][n], cells.radius));
    for (int a = 0; a < 3; ++a) winds[a][n] = wind[a];
    undone |= bit_if(!are_finite(wind[0], wind[1], wind[2]), n);
  }
  return undone;
}

LaneMask wind_of_lanes(Focus& focus, int count, const Vecs& at, const Lanes<double>& times, Vecs& winds) {
  MeshCells& cells = *focus.mesh;
  const LaneMask lost = cells.find(focus, count, at);
  return (lost | ~cells.at_hand | sample_winds(cells, focus, count, at, times, winds)) & first_lanes(count);
}

void scalar_of_lanes(Focus& focus, std::size_t variable, int count, const Vecs& at,
                     const Lanes<double>& times, Lanes<double>& values) {
  values.fill(NAN);
  if (std::cmp_less(variable, focus.components)) return;
  MeshCells& cells = *focus.mesh;
  const LaneMask lost = cells.find(focus, count, at);
  Index strides = focus.scalar_strides;
  if (focus.slots[variable].on_surface) strides[2] = 0;
  for (LaneMask rest = first_lanes(count) & cells.at_hand & ~lost; rest != 0; rest &= rest - 1) {
    const int n = std::countr_zero(rest);
    std::size_t offset = focus.slots[variable].start;
    for (int a = 0; a < 3; ++a) offset += std::size_t{1} * cells.in_brick[n][a] * strides[a];
    const auto weight = static_cast<float>(later_weight_at(times[n], focus.earlier_time, focus.per_duration));
    values[n] = scalar_in({focus.earlier + offset, focus.later + offset, strides, {}, weight},
                          cells.layer(n).part(at[2][n]), focus);
  }
}

// In index space.
struct alignas(64) Paths {
  Vecs starts, probes, sums;
};

[[gnu::always_inline]] inline bool is_in_cell(const MeshCells& cells, const Paths& paths, int n,
                                              bool has_layers) {
  const double s = paths.probes[0][n] - cells.origins[0][n], t = paths.probes[1][n] - cells.origins[1][n],
               z = paths.probes[2][n], from_z = paths.starts[2][n];
  const bool is_in_layer = ((z > cells.start[n]) | (z >= from_z)) & ((z < cells.stop[n]) | (z <= from_z));
  return (s >= 0) & (s < 1) & (t >= 0) & (t < 1) & ((!has_layers) | (is_in_layer & (z * 0 == 0)));
}

// This and the next return the lanes whose probes are not in their cells.
[[gnu::target_clones("avx512f", "avx2", "default")]] LaneMask begin_paths(const MeshCells& __restrict cells,
                                                                          int count,
                                                                          const Vecs& __restrict from,
                                                                          Paths& __restrict paths) {
  LaneMask moved = 0;
  for (int n = 0; n < in_whole_vectors(count); ++n) {
    const auto [s, t] = cells.parts(n, from);
    const Vec start = {cells.origins[0][n] + s, cells.origins[1][n] + t, from[2][n]};
    for (int a = 0; a < 3; ++a) {
      paths.starts[a][n] = paths.probes[a][n] = start[a];
      paths.sums[a][n] = Stride::empty_sum;
    }
    moved |= bit_if(!is_in_cell(cells, paths, n, false), n);
  }
  return moved;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] LaneMask take_stage(
    const MeshCells& __restrict cells, const Focus& __restrict focus, Stride stride, int count,
    const Lanes<double>& __restrict times, double ahead, Paths& __restrict paths) {
  LaneMask moved = 0;
  const auto take = [&](int n, bool has_layers) __attribute__((always_inline)) {
    const Vec parts = {paths.probes[0][n] - cells.origins[0][n], paths.probes[1][n] - cells.origins[1][n],
                       cells.layer(n).part(paths.probes[2][n])};
    const double weight = later_weight_at(times[n] + ahead, focus.earlier_time, focus.per_duration);
    const Vec slope =
        slope_in({cells.values[12][n], cells.values[13][n], cells.values[14][n], cells.values[15][n]},
                 faces_of(cells, n).at(parts, weight), parts);
    for (int a = 0; a < (has_layers ? 3 : 2); ++a)
      paths.probes[a][n] = stride.take(paths.starts[a][n], slope[a], paths.sums[a][n]);
    moved |= bit_if(!is_in_cell(cells, paths, n, has_layers), n);
  };
  if (focus.components == 3)
    for (int n = 0; n < in_whole_vectors(count); ++n) take(n, true);
  else
    for (int n = 0; n < in_whole_vectors(count); ++n) take(n, false);
  return moved;
}

[[gnu::target_clones("avx512f", "avx2", "default")]] void end_paths(const MeshCells& __restrict cells,
                                                                    int count, const Vecs& __restrict from,
                                                                    Paths& __restrict paths) {
  for (int n = 0; n < in_whole_vectors(count); ++n) {
    const Quad quad = cells.quad(n);
    const double column = paths.probes[0][n], row = paths.probes[1][n];
    const auto [s, t] = within({column - cells.origins[0][n], row - cells.origins[1][n]}, margin_of(quad));
    const Pair to = quad.at(s, t);
    const bool is_still = (column == paths.starts[0][n]) & (row == paths.starts[1][n]);
    for (int a = 0; a < 2; ++a) paths.probes[a][n] = is_still ? from[a][n] : to[a];
  }
}

Index cell_of(const MeshCells& cells, int n) {
  return {static_cast<std::int32_t>(cells.origins[0][n]), cells.cells[n][1], cells.cells[n][2]};
}

// Brings a lane to its probe's cell. False unless the way there is through plain cells that are at hand.
[[gnu::flatten]] bool follow(MeshCells& cells, const Focus& focus, int n, const Index& home, double x,
                             Paths& paths) {
  const Locator& mesh = *cells.locator;
  const auto lane = [n](const Vecs& all) { return Vec{all[0][n], all[1][n], all[2][n]}; };
  const Index now = cell_of(cells, n);
  Way way{lane(paths.starts), lane(paths.probes), home};
  bool is_known = true;
  const auto is_closed = [&](int face) {
    std::ptrdiff_t offset = 0;
    for (int a = 0; a < 3; ++a) {
      const std::int32_t local = cells.in_brick[n][a] + (way.cell[a] - now[a]);
      is_known &= local >= 0 && local < std::max(focus.cells[a], 1);
      offset += std::ptrdiff_t{local} * focus.strides[a];
    }
    return !is_known || Faces::of(mesh, mesh.wrapped(way.cell[0]), way.cell[1],
                                  {focus.earlier + offset, focus.later + offset, focus.strides},
                                  cells.layer(n).part(way.to[2]), focus)
                            .is_closed(face);
  };
  const auto go_through = [&](int a, bool is_onward) {
    way.cell[a] += is_onward ? 1 : -1;
    return is_known = mesh.is_plain(mesh.wrapped(way.cell[0]), way.cell[1]);
  };
  if (!walk(way, focus.components == 3 ? &focus.rulers[2] : nullptr, is_closed, go_through) || !is_known)
    return false;
  for (int a = 0; a < 3; ++a) paths.probes[a][n] = way.to[a];
  return way.cell == now || cells.enter(focus, n, way.cell[0], way.cell[1], x, way.to[2]);
}

LaneMask advect_lanes(Focus& focus, const Scheme& scheme, int count, Vecs& positions,
                      const Lanes<double>& times, double dt) {
  MeshCells& cells = *focus.mesh;
  LaneMask lanes = first_lanes(count) & ~cells.find(focus, count, positions);
  lanes &= cells.at_hand;
  Paths paths;
  Lanes<Index> homes;  // the cells in which they began,
  LaneMask away = 0;   // for those that have been out of them
  // The way to any probe in a cell of home's row or column passes the same faces. To another cell it may not.
  LaneMask askew = 0;
  const auto follow_all = [&](LaneMask moved) {
    for (LaneMask rest = (moved | askew) & lanes; rest != 0; rest &= rest - 1) {
      const int n = std::countr_zero(rest);
      if (!(away >> n & 1)) homes[n] = cell_of(cells, n);
      if (!follow(cells, focus, n, homes[n], positions[0][n], paths)) lanes ^= LaneMask{1} << n;
      const Index now = cell_of(cells, n);
      askew |= bit_if((now[0] != homes[n][0] && now[1] != homes[n][1]) || now[2] != homes[n][2], n);
    }
    away |= moved;
  };
  follow_all(begin_paths(cells, count, positions, paths));
  for (int stage = 0; stage < scheme.stages; ++stage) {
    lanes &= cells.at_hand;
    follow_all(take_stage(cells, focus, {scheme, stage, dt}, count, times, dt * scheme.when[stage], paths));
  }
  for (LaneMask rest = away & lanes; rest != 0; rest &= rest - 1) {
    const int n = std::countr_zero(rest);
    lanes &= ~bit_if(overshoots(*cells.field, *cells.locator, homes[n], cell_of(cells, n)), n);
  }
  lanes &= cells.sure;  // elsewhere the definition makes sure that the end is found at sea
  for (int n = 0; n < count && reflects(*cells.field); ++n)  // and that its mirror image is
    lanes &=
        ~bit_if(paths.probes[2][n] < focus.rulers[2].low || paths.probes[2][n] > focus.rulers[2].high, n);
  end_paths(cells, count, positions, paths);
  keep_done(lanes, paths.probes, positions);
  return first_lanes(count) & ~lanes;
}

}  // namespace

[[gnu::flatten]] void load_faces(MeshCells& cells, const Focus& focus, int lane, double z) {
  std::ptrdiff_t offset = 0;
  for (int a = 0; a < 3; ++a) offset += std::ptrdiff_t{cells.in_brick[lane][a]} * focus.strides[a];
  const Faces faces = Faces::of(*cells.locator, cells.cells[lane][0], cells.cells[lane][1],
                                {focus.earlier + offset, focus.later + offset, focus.strides},
                                cells.layer(lane).part(z), focus);
  for (int f = 0; f < 6; ++f) {
    cells.values[f][lane] = faces.earlier[f];
    cells.values[6 + f][lane] = faces.change[f];
  }
  const Area area = Area::of(cells.quad(lane), cells.radius);
  cells.values[12][lane] = area.at_corner;
  cells.values[13][lane] = area.along_x;
  cells.values[14][lane] = area.along_y;
  cells.values[15][lane] = area.twist;
  const auto [dx, dy, dz] = focus.strides;
  for (const std::ptrdiff_t next :
       {-dy, 2 * dy, 2 * dy + 1, -dx, 2 * dx, dy - dx + 1, dy + dx + 1, dz - dy, dz + dy}) {
    __builtin_prefetch(focus.earlier + std::max<std::ptrdiff_t>(offset + next, 0));
    __builtin_prefetch(focus.later + std::max<std::ptrdiff_t>(offset + next, 0));
  }
  if (focus.components == 3 || focus.strides[2] == 0) return;
  cells.low[lane] = z;  // they hold at this z alone
  cells.high[lane] = std::nextafter(z, INFINITY);
}

const Kernels& kernels() {
  static const Kernels own = mesh_kernels(wind_of_lanes, advect_lanes, scalar_of_lanes);
  return own;
}

}  // namespace tidewright::field::c_grid
