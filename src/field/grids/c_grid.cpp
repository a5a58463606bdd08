// A grid with the wind on the faces of its cells, as in Delandmeter and van Sebille (2019). Each flux is
// linear between a cell's two faces, and nothing is interpolated across the flow. So what enters a cell
// leaves it.
//
// A step is taken in index space, where a position is a column and a row with fractions. It needs no search
// there, and a coast is a straight line that no stage crosses, however the grid bends.
#include "field/grids/curvilinear.hpp"
#include "field/sampler.hpp"
#include "field/stages.hpp"

namespace tidewright::field {
namespace {

// A step ends at least this far within its cell, so that rounding its longitude cannot put it on land.
constexpr double part_min = 1e-9;
constexpr double index_max = 1e9;

[[gnu::always_inline]] inline double lerp(double a, double b, double weight) { return a + weight * (b - a); }

// One value of a cell. Between levels it is linear, and in a layer constant.
double value_at(const float* value, std::int32_t to_next_level, double part) {
  if (to_next_level == 0) return value[0];
  const double lower = value[0], upper = value[to_next_level];
  return std::isnan(lower + upper) ? std::fmax(lower, upper) : lerp(lower, upper, part);
}

double scalar_in(const Corners& corners, double part, const Focus& focus) {
  const std::int32_t to_next_level = focus.components == 3 ? 0 : corners.strides[2];
  return lerp(value_at(corners.earlier, to_next_level, part), value_at(corners.later, to_next_level, part),
              corners.later_weight);
}

// The fluxes through a cell's west, east, south and north faces, and the speeds at its two levels.
struct Faces {
  std::array<double, 6> earlier, change;  // by the later snapshot

  // `part` is the place between the levels, which matters here only if there are no layers.
  static Faces of(const Locator& mesh, std::int32_t i, std::int32_t j, const Corners& corners, double part,
                  const Focus& focus) {
    const auto [dx, dy, dz] = corners.strides;
    const auto [u, v, w] = focus.to_grid_units;
    const bool has_layers = focus.components == 3;
    const std::array offsets = {0, dx, 1, dy + 1, 2, dz + 2};
    const std::array factors = {u * mesh.face_widths(i, j)[0],
                                u * mesh.face_widths(i + 1, j)[0],
                                v * mesh.face_widths(i, j)[1],
                                v * mesh.face_widths(i, j + 1)[1],
                                w,
                                w};
    Faces faces;
#pragma GCC unroll 6
    for (int f = 0; f < 6; ++f) {
      const auto flux = [&](const float* values) {
        return f < 4 || has_layers ? factors[f] * value_at(values + offsets[f], has_layers ? 0 : dz, part)
                                   : 0;
      };
      faces.earlier[f] = flux(corners.earlier);
      faces.change[f] = flux(corners.later) - faces.earlier[f];
    }
    return faces;
  }

  [[gnu::always_inline]] Vec at(const Vec& parts, double later_weight) const {
    Vec fluxes;
    for (std::size_t a = 0; a < 3; ++a)
      fluxes[a] = lerp(earlier[2 * a] + later_weight * change[2 * a],
                       earlier[2 * a + 1] + later_weight * change[2 * a + 1], parts[a]);
    return fluxes;
  }
};

// What a whole cell would amount to at the scale of one place in it. It is exact at the corners and bilinear
// between them, which spares each stage a cosine. That changes no path, and speeds by 3e-5 in a cell of 1
// degree.
struct Area {
  double at_corner, along_x, along_y, twist;

  static Area of(const Quad& quad, double radius) {
    const auto at = [&](double s, double t, const Pair& corner) {
      const Pair metres = metres_at(corner[1], radius);
      return cross(quad.along_x(t), quad.along_y(s)) * (metres[0] * metres[1]);
    };
    const double a = at(0, 0, quad.a), b = at(1, 0, quad.b), c = at(0, 1, quad.c), d = at(1, 1, quad.d);
    return {a, b - a, c - a, (d - c) - (b - a)};
  }
};

// In cells a second, and z's units a second.
[[gnu::always_inline]] inline Vec slope_in(const Area& area, const Vec& fluxes, const Vec& parts) {
  const double per_area =
      1 / ((area.at_corner + area.along_x * parts[0]) + (area.along_y + area.twist * parts[0]) * parts[1]);
  return {fluxes[0] * per_area, fluxes[1] * per_area, fluxes[2]};
}

// `x` and `y` are the cell's sides there.
[[gnu::always_inline]] inline Vec wind_of(const Vec& fluxes, const Pair& x, const Pair& y,
                                          const Pair& metres) {
  const double per_area = 1 / (cross(x, y) * (metres[0] * metres[1]));
  return {(fluxes[0] * x[0] + fluxes[1] * y[0]) * per_area * metres[0],
          (fluxes[0] * x[1] + fluxes[1] * y[1]) * per_area * metres[1], fluxes[2]};
}

// Where a step ends that began at `from`, which is `start` in index space. One that has not moved keeps its
// bits.
[[gnu::always_inline]] inline Vec end_of(const Vec& from, const Vec& start, const Vec& end, const Quad& quad,
                                         const Pair& origin) {
  const Pair to = quad.at(between(end[0] - origin[0], part_min, 1 - part_min),
                          between(end[1] - origin[1], part_min, 1 - part_min));
  const bool is_still = (end[0] == start[0]) & (end[1] == start[1]);
  return {is_still ? from[0] : to[0], is_still ? from[1] : to[1], end[2]};
}

// Nothing, if it is too far out to count.
std::optional<std::array<std::int32_t, 2>> cell_holding(double column, double row) {
  if (!(std::abs(column) + std::abs(row) < index_max)) return std::nullopt;
  const auto floor = [](double x) {
    const auto whole = static_cast<std::int32_t>(x);
    return whole - (x < whole ? 1 : 0);
  };
  return std::array{floor(column), floor(row)};
}

// The kernels. A lane keeps its cell's faces for as long as it is there.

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
               z = paths.probes[2][n];
  return (s >= 0) & (s < 1) & (t >= 0) & (t < 1) &
         ((!has_layers) | ((z >= cells.low[n]) & (z < cells.high[n])));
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
    const auto lane = [n](const Vecs& all) { return Vec{all[0][n], all[1][n], all[2][n]}; };
    const Vec to = end_of(lane(from), lane(paths.starts), lane(paths.probes), cells.quad(n),
                          {cells.origins[0][n], cells.origins[1][n]});
    for (int a = 0; a < 2; ++a) paths.probes[a][n] = to[a];
  }
}

LaneMask advect_lanes(Focus& focus, const Scheme& scheme, int count, Vecs& positions,
                      const Lanes<double>& times, double dt) {
  MeshCells& cells = *focus.mesh;
  LaneMask lanes = first_lanes(count) & ~cells.find(focus, count, positions);
  Paths paths;
  const auto follow = [&](LaneMask moved) {
    for (moved &= lanes; moved != 0; moved &= moved - 1) {
      const int n = std::countr_zero(moved);
      const auto cell = cell_holding(paths.probes[0][n], paths.probes[1][n]);
      if (!cell || !std::isfinite(paths.probes[2][n]) ||
          !cells.enter(focus, n, (*cell)[0], (*cell)[1], positions[0][n], paths.probes[2][n]))
        lanes ^= LaneMask{1} << n;
    }
  };
  follow(begin_paths(cells, count, positions, paths));
  for (int stage = 0; stage < scheme.stages; ++stage) {
    lanes &= cells.at_hand;
    follow(take_stage(cells, focus, {scheme, stage, dt}, count, times, dt * scheme.when[stage], paths));
  }
  end_paths(cells, count, positions, paths);
  keep_done(lanes, paths.probes, positions);
  return first_lanes(count) & ~lanes;
}

class CGrid final : public Curvilinear {
 public:
  explicit CGrid(const Description& field) : Curvilinear(field) {}

  Summary summary() const override {
    Summary words = summary_as("C-grid");
    if (field_.wind_components == 3) words.levels = "the tops and bottoms of the layers";
    words.land = "a fill value is a closed face";
    return words;
  }

  const Kernels& kernels(InstructionSet set) const override {
    static const Kernels own = mesh_kernels(wind_of_lanes, advect_lanes, scalar_of_lanes);
    return set == InstructionSet::plain ? kernels_for(set) : own;
  }

  void prepare(Focus& focus, InstructionSet set) const override {
    Curvilinear::prepare(focus, set);
    focus.mesh->load = load_faces;
  }

  // Nothing for a step that leaves the plain cells: by an edge, across a fold, or near a pole.
  bool has_own_steps() const override { return true; }
  std::optional<Vec> advect(Sampler& sampler, const Scheme& scheme, const Vec& from, double time,
                            double dt) const override {
    const Locator& mesh = locator();
    const Location place = mesh.locate(from[0], from[1]);
    if (!place.is_inside || !mesh.is_plain(place.i, place.j)) return std::nullopt;
    const auto plain_cell = [&](const Vec& at) {
      const auto cell = cell_holding(at[0], at[1]);
      return cell && mesh.is_plain(mesh.wrapped((*cell)[0]), (*cell)[1]) ? cell : std::nullopt;
    };
    const auto slope_at = [&](const Vec& at, double when) -> std::optional<Vec> {
      const auto cell = plain_cell(at);
      if (!cell) return std::nullopt;
      const auto [i, j] = *cell;
      const auto [faces, part, weight] = read(sampler, mesh.wrapped(i), j, at[2], when);
      const Quad quad = mesh.corners(mesh.wrapped(i), j, from[0]);
      const Vec parts = {at[0] - i, at[1] - j, part};
      return slope_in(Area::of(quad, field_.radius), faces.at(parts, weight), parts);
    };
    const Vec start = {place.i + place.parts[0], place.j + place.parts[1], from[2]};
    std::optional<Vec> end = take_stages(scheme, start, time, dt, slope_at);
    const auto cell = end ? plain_cell(*end) : std::nullopt;
    if (!cell) return std::nullopt;
    const auto [i, j] = *cell;
    if (field_.wind_components == 2) (*end)[2] = from[2];  // even the sign of a zero
    return end_of(from, start, *end, mesh.corners(mesh.wrapped(i), j, from[0]), {1.0 * i, 1.0 * j});
  }

 private:
  struct Reading {
    Faces faces;
    double part, later_weight;
  };
  Reading read(Sampler& sampler, std::int32_t i, std::int32_t j, double z, double time) const {
    const Layer layer = Layer::at(sampler.focus().rulers[2], z);
    const Corners corners = sampler.corners_at(Sampler::the_wind, {{{i}, {j}, {layer.cell}}}, time);
    return {Faces::of(locator(), i, j, corners, layer.part(z), sampler.focus()), layer.part(z),
            corners.later_weight};
  }

  Vec wind_at(Sampler& sampler, const Location& place, const Vec& position, double time) const override {
    const auto [faces, part, weight] = read(sampler, place.i, place.j, position[2], time);
    return wind_of(faces.at({place.parts[0], place.parts[1], part}, weight), place.along_x, place.along_y,
                   metres_at(place.is_tangent ? 0 : position[1], field_.radius));
  }

  double scalar_at(Sampler& sampler, std::size_t variable, const Location& place, double z,
                   double time) const override {
    const Layer layer = Layer::at(sampler.focus().rulers[2], z);
    return scalar_in(sampler.corners_at(variable, {{{place.i}, {place.j}, {layer.cell}}}, time),
                     layer.part(z), sampler.focus());
  }
};

}  // namespace

std::unique_ptr<const Grid> make_c_grid(const Description& field) { return std::make_unique<CGrid>(field); }

}  // namespace tidewright::field
