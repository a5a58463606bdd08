// A field as a job pins it: its grid, its snapshots, and where its values come from.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "field/decision.hpp"
#include "field/files.hpp"
#include "field/mesh.hpp"
#include "field/rings/rings.hpp"

namespace tidewright::field {

using Vec = std::array<double, 3>;
using Index = std::array<std::int32_t, 3>;

struct Axis {
  std::vector<double> points;  // ascending; a single point for the z of a single level
  double period = 0;           // if not 0, a last cell joins points.back() to points.front() + period
  bool reversed = false;       // the files store this axis in descending order
  std::string units;

  std::int32_t cells() const { return static_cast<std::int32_t>(points.size()) - (period > 0 ? 0 : 1); }
  void fields(auto& visit) {
    visit(1, points);
    visit(2, period);
    visit(3, reversed);
    visit(4, units);
  }
};

// Where a variable's own points are on a mesh: the grid's point p is its p + shift, or the nearest that it
// has. On a periodic mesh that is counted round the grid, from its `first_column`.
struct Offsets {
  Index shifts{}, lengths{};
  std::int32_t first_column = 0;

  void fields(auto& visit) {
    visit(1, shifts);
    visit(2, lengths);
    visit(3, first_column);
  }
};

// What a fill value means.
enum class Fill : std::uint8_t {
  missing,
  still,  // for the wind: bricks hold 0
  dry,    // for a scalar: the other corners of the cell are used
  clear,  // for a cloud's base: the same, and if no corner has one, it is `clear_sky`
};

constexpr double clear_sky = 1e30;

// What a height is counted from. `either`: its file speaks of both, so whatever depends on it is refused.
enum class Datum : std::uint8_t { ground, sea, either };
constexpr const char* name_of(Datum datum) {
  return datum == Datum::sea ? "the sea" : datum == Datum::ground ? "the ground" : "the sea or the ground";
}

struct Variable {
  std::string name;
  std::string units;  // as the files give them
  // A brick holds unpacked values in the files' units. For the wind, this factor makes them axis
  // units a second, or m/s along the surface of a sphere.
  double to_grid_units = 1;  // for the surface pressure and heights, it gives z's units; for Pressures, Pa
  bool on_surface = false;   // it has no levels
  bool logarithmic = false;  // the files hold its logarithm, and bricks hold the value
  bool steady = false;       // it has no time, and is the same in every snapshot
  Fill fill = Fill::missing;
  std::optional<Offsets> offsets;  // if there is a mesh, or some variable is on faces
  // Where there are Heights: the axis along which it lies on the faces of cells. Its point p is then the face
  // before centre p, and that axis has a point more than there are centres.
  std::optional<std::uint8_t> on_faces_across;
  std::optional<Datum> datum;  // if it is a height, and its file says
  std::optional<double> lag;   // of a scalar: how many seconds after the field's times its snapshots hold
  // Of a flux through the ground, where its file or the job says: see dataset/cf/surface_flux.hpp.
  std::optional<bool> counts_upward;
  std::optional<std::vector<double>> periods;  // in seconds, that end at each snapshot; or one for all
  std::optional<bool> is_mean_by_bounds;       // so those periods do not say over what an amount was summed
  std::optional<bool> is_all_rain;             // the convective part included

  void fields(auto& visit) {
    visit(1, name);
    visit(2, units);
    visit(3, to_grid_units);
    visit(4, on_surface);
    visit(5, logarithmic);
    visit(6, steady);
    visit(7, fill);
    visit(8, offsets);
    visit(9, on_faces_across);
    visit(10, lag);
    visit(105, datum);
    visit(120, counts_upward);
    visit(121, periods);
    visit(122, is_mean_by_bounds);
    visit(123, is_all_rain);
  }
};

// What becomes of a particle that ends a step above the top or below the bottom.
enum class Boundary : std::uint8_t { hold, leave, reflect };

// Levels whose heights are given for each point. z is then in metres above the sea, and its axis holds only
// the levels of one column, as a guide.
struct Heights {
  static constexpr std::size_t terms_max = 2;

  std::vector<std::uint32_t> terms;      // the variables whose sum they are
  bool are_of_faces = false;             // between the layers, or else of their middles
  std::optional<std::uint32_t> terrain;  // a variable; without it, the lowest of them is the bottom wall
  bool cross_the_ground = false;         // as pressure levels do, and under it they may be missing

  std::vector<std::uint32_t> variables() const {
    std::vector<std::uint32_t> all = terms;
    if (terrain) all.push_back(*terrain);
    return all;
  }
  void fields(auto& visit) {
    visit(1, terms);
    visit(2, are_of_faces);
    visit(3, terrain);
    visit(4, cross_the_ground);
  }
};

// The air's pressure, where there are Heights. With the temperature, it gives the air's density.
struct Pressures {
  std::vector<std::uint32_t> terms;     // the variables whose sum it is, at the layers' middles
  std::optional<std::uint32_t> ground;  // a variable
  // If set, the temperature's variable holds a potential temperature, less so many K.
  std::optional<double> potential_base;

  void fields(auto& visit) {
    visit(1, terms);
    visit(2, ground);
    visit(3, potential_base);
  }
};

// What z means, beyond its axis.
struct Vertical {
  static constexpr double standard_surface_pressure = 101'325;  // Pa

  Boundary top_and_bottom = Boundary::hold;
  double pascals_per_unit = 0;  // of z; 0 unless it is a pressure
  // Among the variables. If there is a surface pressure, it is the bottom wall.
  std::optional<std::uint32_t> surface_pressure, temperature;
  // Empty unless the levels are hybrid. Then point k of the axis is at ap[k] + b[k] * surface pressure,
  // and the axis itself holds the levels over the standard surface pressure.
  std::vector<double> ap, b;
  // The wind has a single height, and the files have it at this one too, under another name such as "10u".
  std::optional<double> height_apart;
  std::optional<Heights> heights;
  std::optional<Pressures> pressures;  // then there is a temperature too
  // If the files' third wind is a speed, though z is a pressure. Bricks hold it in Pa/s: see omega.hpp.
  std::optional<double> w_to_metres_a_second;
  std::optional<Datum> datum_of_labels;  // if the levels are labelled with heights, and their file says

  std::optional<Datum> datum() const { return heights ? Datum::sea : datum_of_labels; }
  bool has_air() const { return pascals_per_unit > 0 || pressures; }     // which can be weighed
  bool has_uneven_walls() const { return surface_pressure || heights; }  // Sampler::walls() gives them
  bool has_ground() const {
    return surface_pressure || (heights && (heights->terrain || heights->are_of_faces));
  }
  const char* key_of_ground() const { return heights ? "field.ground_height" : "field.surface_pressure"; }
  std::vector<std::uint32_t> variables_of_walls() const {
    if (surface_pressure) return {*surface_pressure};
    return heights.value_or(Heights()).variables();
  }
  bool is_hybrid() const { return !b.empty(); }
  bool has_altitudes() const { return surface_pressure && temperature; }  // in bricks: see altitudes.hpp
  bool needs_whole_columns() const { return is_hybrid() || has_altitudes() || heights; }
  void fields(auto& visit) {
    visit(1, top_and_bottom);
    visit(2, pascals_per_unit);
    visit(3, surface_pressure);
    visit(4, temperature);
    visit(5, ap);
    visit(6, b);
    visit(7, heights);
    visit(8, w_to_metres_a_second);
    visit(100, height_apart);
    visit(105, datum_of_labels);
    visit(110, pressures);
  }
};

enum class Flow : std::uint8_t { files, double_gyre, jet, vortices };

struct Description {
  Flow flow = Flow::files;
  std::array<Axis, 3> axes;  // on a sphere: degrees east, degrees north, and the level
  double radius = 0;         // of the sphere in metres; 0 for a Cartesian grid
  Vertical vertical;
  std::string z_positive;     // "up", "down" or empty, for exports
  std::vector<double> times;  // of the snapshots, ascending, the same for every member
  std::string calendar;       // CF's name; empty for a synthetic field
  std::uint32_t members = 1;
  std::uint32_t wind_components = 3;  // 2 or 3
  std::vector<Variable> variables;    // the wind's components, then the scalars
  Vec speed_max{};                    // a guess, in cells per unit of time, that sizes halos
  Files files;
  // With this, the points of x and y only count its columns and rows. Their units are still a position's.
  std::optional<Mesh> mesh;
  std::optional<Rings> rings;     // what the files have, if x and y are only what that is spread over
  std::optional<double> fastest;  // [field] fastest, in m/s
  std::optional<bool> calm;       // [field] calm: a snapshot that has no wind is at rest, and no gap
  Decisions decisions;

  bool has_faces_across(int axis) const {
    return std::ranges::any_of(variables, [&](const Variable& each) { return each.on_faces_across == axis; });
  }
  // Along x or y, without the point that only holds a last face.
  std::size_t mesh_points(int axis) const {
    return axes[axis].points.size() - (has_faces_across(axis) ? 1 : 0);
  }
  std::int32_t mesh_cells(int axis) const { return axes[axis].cells() - (has_faces_across(axis) ? 1 : 0); }
  // At 4 bytes a value.
  std::uint64_t snapshot_bytes() const {
    return 4 * values_in_column(axes[2].points.size()) * axes[0].points.size() * axes[1].points.size();
  }
  // Of all variables together, over so many levels.
  std::uint64_t values_in_column(std::uint64_t levels) const {
    std::uint64_t values = 0;
    for (const Variable& variable : variables) values += variable.on_surface ? 1 : levels;
    return values;
  }
  void fields(auto& visit) {
    visit(1, flow);
    visit(2, axes);
    visit(3, radius);
    visit(4, vertical);
    visit(5, z_positive);
    visit(6, times);
    visit(7, calendar);
    visit(8, members);
    visit(9, wind_components);
    visit(10, variables);
    visit(11, speed_max);
    visit.compressed(12, files);  // a job may name 100,000 files, and they are much alike
    visit(13, mesh);
    visit(20, rings);
    visit(30, fastest);
    visit(31, calm);
  }
};

}  // namespace tidewright::field
