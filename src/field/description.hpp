// A field as a job pins it: its grid, its snapshots, and where its values come from.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "field/files.hpp"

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

struct Variable {
  std::string name;
  std::string units;  // as the files give them
  // A brick holds unpacked values in the files' units. For the wind, this factor makes them axis
  // units a second, or m/s along the surface of a sphere.
  double to_grid_units = 1;

  void fields(auto& visit) {
    visit(1, name);
    visit(2, units);
    visit(3, to_grid_units);
  }
};

enum class Flow : std::uint8_t { files, double_gyre, jet, vortices };

struct Description {
  Flow flow = Flow::files;
  std::array<Axis, 3> axes;  // on a sphere: degrees east, degrees north, and the level
  double radius = 0;         // of the sphere in metres; 0 for a Cartesian grid
  bool leave_at_top_and_bottom = false;
  std::string z_positive;     // "up", "down" or empty, for exports
  std::vector<double> times;  // of the snapshots, ascending, the same for every member
  std::string calendar;       // CF's name; empty for a synthetic field
  std::uint32_t members = 1;
  std::uint32_t wind_components = 3;  // 2 or 3
  std::vector<Variable> variables;    // the wind's components, then the scalars
  Vec speed_max{};                    // a guess, in cells per unit of time, that sizes halos
  Files files;

  // At 4 bytes a value.
  std::uint64_t snapshot_bytes() const {
    return 4 * variables.size() * axes[0].points.size() * axes[1].points.size() * axes[2].points.size();
  }
  void fields(auto& visit) {
    visit(1, flow);
    visit(2, axes);
    visit(3, radius);
    visit(4, leave_at_top_and_bottom);
    visit(5, z_positive);
    visit(6, times);
    visit(7, calendar);
    visit(8, members);
    visit(9, wind_components);
    visit(10, variables);
    visit(11, speed_max);
    visit.compressed(12, files);  // a job may name 100,000 files, and they are much alike
  }
};

}  // namespace tidewright::field
