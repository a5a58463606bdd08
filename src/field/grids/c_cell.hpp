// The arithmetic of a C-grid's cells, which its kernels share with the definition.
//
// A step is taken in index space, where a position is a column and a row with fractions. It needs no search
// there, and a coast is straight, however the grid bends. No stage passes a closed face.
#pragma once

#include "field/grids/curvilinear.hpp"

namespace tidewright::field::c_grid {

// A step ends at least this far within its cell, so that rounding its longitude cannot put it on land.
constexpr double part_min = 1e-9;
constexpr int faces_max = 10'000;  // that one way may pass

inline bool reflects(const Description& field) {
  return field.wind_components == 3 && field.vertical.top_and_bottom == Boundary::reflect;
}

#include "field/grids/c_formulas.hpp"

// One value of a cell. Between levels it is linear, and in a layer constant.
inline double value_at(const float* value, std::int32_t to_next_level, double part) {
  if (to_next_level == 0) return value[0];
  const double lower = value[0], upper = value[to_next_level];
  return std::isnan(lower + upper) ? std::fmax(lower, upper) : lerp(lower, upper, part);
}

inline double scalar_in(const Corners& corners, double part, const Focus& focus) {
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

  bool is_closed(int face) const { return earlier[face] == 0 && change[face] == 0; }

  [[gnu::always_inline]] Vec at(const Vec& parts, double later_weight) const {
    return fluxes_at(earlier, change, parts, later_weight);
  }
};

// Cells shrink to nothing at the ends of a fold. A slope of many cells there, carried on into larger ones,
// would go much too far.
inline bool overshoots(const Description& field, const Locator& mesh, const Index& home,
                       const Index& reached) {
  if (!field.mesh->source.closed_fold || std::abs(reached[0] - home[0]) + std::abs(reached[1] - home[1]) < 2)
    return false;
  const auto area_of = [&](const Index& cell) -> double {
    const std::int32_t i = mesh.wrapped(cell[0]), j = cell[1];
    if (!mesh.is_plain(i, j)) return NAN;
    const Area area = Area::of(mesh.corners(i, j, mesh.point(i, j)[0]), field.radius);
    return std::abs(area.at_corner + (area.along_x + area.along_y) / 2 + area.twist / 4);
  };
  return area_of(reached) > 4 * area_of(home);
}

// A straight line in index space, from where a step begins to one of its probes, or to its end.
struct Way {
  Vec from, to;
  Index cell;       // that it has come to. The column is counted on round a periodic mesh
  double turn = 1;  // -1 beyond a fold, where x and y point the other way
};

// Takes `way.cell` along the line, one face at a time. A closed face holds back that coordinate of `way.to`,
// so the rest of the way runs along it. `levels` is null if there are no layers. Faces are numbered as in
// Faces. go_through(axis, is_onward) moves the way into the next column or row, or says that there is none.
// False if the way is absurdly long.
bool walk(Way& way, const Ruler* levels, auto is_closed, auto go_through) {
  if (!are_finite(way.to[0], way.to[1], way.to[2])) return false;
  const auto ends_of = [&](int a) {
    const std::int32_t cell = way.cell[a];
    return a < 2 ? Pair{1.0 * cell, cell + 1.0} : Pair{levels->points[cell], levels->points[cell + 1]};
  };
  std::array is_done = {false, false, levels == nullptr};
  for (int faces = 0; faces < faces_max; ++faces) {
    int face = -1;
    double soonest = 0;
    for (int a = 0; a < 3; ++a) {
      if (is_done[a]) continue;
      const auto [low, high] = ends_of(a);
      const double from = way.from[a], to = way.to[a];
      // A face belongs to the cell after it. But z must not come to rest on a closed one from either side.
      const bool is_onward = a < 2 ? to > high || (to == high && way.turn > 0) : to >= high && to > from;
      if (!is_onward && !(a < 2 ? to < low : to <= low && to < from)) continue;
      const double when = to == from ? 0 : ((is_onward ? high : low) - from) / (to - from);
      if (face >= 0 && when >= soonest) continue;
      face = 2 * a + (is_onward ? 1 : 0);
      soonest = when;
    }
    if (face < 0) return true;

    const int a = face / 2;
    const bool is_onward = face % 2 == 1;
    const auto [low, high] = ends_of(a);
    if (is_closed(face)) {
      const double margin = part_min * (high - low);
      way.to[a] = is_onward ? std::max(way.from[a], high - margin) : std::min(way.from[a], low + margin);
      is_done[a] = true;
    } else if (a < 2) {
      is_done[a] = !go_through(a, is_onward);
    } else {
      const std::int32_t next = way.cell[2] + (is_onward ? 1 : -1);
      is_done[2] = next < 0 || next == levels->cells || way.to[2] == low;
      if (!is_done[2]) way.cell[2] = next;
    }
  }
  return false;
}

// For the definition: a cell's faces at one z and time.
struct Reading {
  static Reading at(Sampler& sampler, const Locator& mesh, std::int32_t i, std::int32_t j, double z,
                    double time);

  Faces faces;
  double part, later_weight;
};

// As Grid::advect().
std::optional<Vec> take_step(const Description& field, Sampler& sampler, const Scheme& scheme,
                             const Vec& from, double time, double dt);

const Kernels& kernels();
void load_faces(MeshCells& cells, const Focus& focus, int lane, double z);  // for MeshCells::load

}  // namespace tidewright::field::c_grid
