// A C-grid's kernels. A lane keeps its cell's faces for as long as it is there.
#include "base/vectors.hpp"
#include "field/grids/c_cell.hpp"
#include "field/stages.hpp"

namespace tidewright::field::c_grid {
namespace {

// In index space.
struct alignas(64) Paths {
  Vecs starts, probes, sums;
};

#define TW_VECTOR_LOOPS "field/grids/c_loops.hpp"
#include "base/vectors/for_each_set.hpp"

LaneMask wind_of_lanes(Focus& focus, int count, const Vecs& at, const Lanes<double>& times, Vecs& winds) {
  MeshCells& cells = *focus.mesh;
  const LaneMask lost = cells.find(focus, count, at);
  return (lost | ~cells.at_hand |
          TW_IN_VECTORS(cells.set, sample_winds(cells, focus, count, at, times, winds))) &
         first_lanes(count);
}

void scalar_of_lanes(Focus& focus, std::size_t variable, int count, const Vecs& at,
                     const Lanes<double>& times, Lanes<double>& values) {
  values.fill(NAN);
  if (std::cmp_less(variable, focus.components)) return;
  MeshCells& cells = *focus.mesh;
  const LaneMask lost = cells.find(focus, count, at);
  alignas(64) Lanes<double> weights;
  TW_IN_VECTORS(cells.set, find_later_weights(focus, count, times, weights));
  Index strides = focus.scalar_strides;
  if (focus.slots[variable].on_surface) strides[2] = 0;
  for (LaneMask rest = first_lanes(count) & cells.at_hand & ~lost; rest != 0; rest &= rest - 1) {
    const int n = std::countr_zero(rest);
    std::size_t offset = focus.slots[variable].start;
    for (int a = 0; a < 3; ++a) offset += std::size_t{1} * cells.in_brick[n][a] * strides[a];
    const auto weight = static_cast<float>(weights[n]);
    values[n] = scalar_in({focus.earlier + offset, focus.later + offset, strides, {}, weight},
                          cells.layer(n).part(at[2][n]), focus);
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
  follow_all(TW_IN_VECTORS(cells.set, begin_paths(cells, count, positions, paths)));
  for (int stage = 0; stage < scheme.stages; ++stage) {
    lanes &= cells.at_hand;
    follow_all(TW_IN_VECTORS(cells.set, take_stage(cells, focus, scheme, stage, dt, count, times, paths)));
  }
  for (LaneMask rest = away & lanes; rest != 0; rest &= rest - 1) {
    const int n = std::countr_zero(rest);
    lanes &= ~bit_if(overshoots(*cells.field, *cells.locator, homes[n], cell_of(cells, n)), n);
  }
  lanes &= cells.sure;  // elsewhere the definition makes sure that the end is found at sea
  for (int n = 0; n < count && reflects(*cells.field); ++n)  // and that its mirror image is
    lanes &=
        ~bit_if(paths.probes[2][n] < focus.rulers[2].low || paths.probes[2][n] > focus.rulers[2].high, n);
  TW_IN_VECTORS(cells.set, end_paths(cells, count, lanes, paths, positions));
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
