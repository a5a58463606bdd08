#include "job/grid_reach.hpp"

#include <fmt/format.h>

#include <cmath>
#include <limits>

#include "field/grids/grid.hpp"
#include "field/layer.hpp"
#include "job/grids.hpp"
#include "job/places.hpp"

namespace tidewright::job {
namespace {

constexpr double far = std::numeric_limits<double>::max();

// A stored job has no values of its field, so the walls of a column are bounded by the Earth's extremes.
constexpr double ground_pressure_min = 30'000, ground_pressure_max = 110'000;  // Pa
constexpr double mean_temperature_min = 180;                                   // K
constexpr double ground_altitude_min = -450, ground_altitude_max = 9000;       // m
constexpr double top_altitude_share_min = 0.85;  // of the top level's altitude in any other column

bool has_walls(const field::Description& field) {
  return field.axes[2].points.size() > 1 && field.axes[2].period == 0;
}

// A physics of the user's may record anything under that name.
bool is_ours(const Job& job, const std::string& name) {
  return !job.physics.builtin.empty() || std::ranges::count(job.physics.columns, name, &Column::name) == 0;
}

// The z of the top level over a ground at that pressure, unless z is a height.
double top_over(const field::Description& field, double pascals) {
  const field::Vertical& vertical = field.vertical;
  return vertical.is_hybrid() ? vertical.ap[0] + vertical.b[0] * pascals / vertical.pascals_per_unit
                              : field.axes[2].points.front();
}

}  // namespace

double height_min(const field::Description& field, std::optional<double> ground_pascals) {
  if (!has_walls(field)) return far;
  if (field.vertical.heights)
    return top_altitude_share_min * field.axes[2].points.back() - ground_altitude_max;
  const double ground = ground_pascals.value_or(ground_pressure_min),
               top = top_over(field, ground) * field.vertical.pascals_per_unit;
  return top > 0 ? field::metres_per_kelvin * mean_temperature_min * detail::log(ground / top) : far;
}

bool is_within_the_mesh(const field::Description& field, const Grid& grid) {
  constexpr int points_on_a_side = 4096;
  if (!field.mesh || !*field.mesh->locator) return false;
  const auto mesh = field::Grid::of(field);
  const auto& [x, y, z] = grid.edges;
  for (int n = 0; n <= points_on_a_side; ++n) {
    const double part = static_cast<double>(n) / points_on_a_side,
                 across = std::lerp(x.front(), x.back(), part), up = std::lerp(y.front(), y.back(), part);
    if (!mesh->has_cell_at(across, y.front()) || !mesh->has_cell_at(across, y.back()) ||
        !mesh->has_cell_at(x.front(), up) || !mesh->has_cell_at(x.back(), up))
      return false;
  }
  return true;
}

bool has_open_walls(const field::Description& field) {
  return field.vertical.top_and_bottom == field::Boundary::leave && has_walls(field);
}

Span clear_of_the_walls(const field::Description& field) {
  const std::vector<double>& levels = field.axes[2].points;
  if (!field.vertical.heights)
    return {top_over(field, ground_pressure_max), field.vertical.has_ground() ? far : levels.back()};
  if (!field.vertical.has_ground()) return {0, 0};
  // The axis is one column's, so half of its depth is left as a margin. A low top may follow the ground.
  const double middle = (levels.front() + levels.back()) / 2;
  return {-far,
          height_min(field) < 0 ? std::min(middle, ground_altitude_min + middle - levels.front()) : middle};
}

bool may_be_past_the_levels(const field::Description& field, double z) {
  const auto [low, high] = clear_of_the_walls(field);
  return !(z > low && z < high);
}

// Warm air is thicker than the standard atmosphere.
double height_max(const field::Description& field) {
  const auto [low, high] = extent_of(field, 2);
  if (field.vertical.heights) return high - low;
  if (!has_walls(field) || low <= 0) return far;
  return 1.3 * field::standard::altitude(low * field.vertical.pascals_per_unit) + 1000;
}

bool reaches(const field::Description& field, int axis, Span span) {
  if (field.mesh && !*field.mesh->locator) return true;
  const auto grid = field::Grid::of(field);
  const auto [low, high] = grid->extent(axis);
  const double middle = (span[0] + span[1]) / 2;
  if (grid->has_axes() && grid->spans(axis, {middle, middle})) return true;
  const double turns = axis == 0 && field.radius > 0 ? std::floor((span[0] - high) / 360) + 1 : 0;
  return span[0] - 360 * turns < high && span[1] - 360 * turns > low;
}

bool is_layered_by_z(const Job& job, const Grid& grid) {
  return !grid.edges[2].empty() && (grid.vertical.empty() || (grid.vertical == "z" && is_ours(job, "z")));
}

Result<> check_reach(const Job& job, const Grid& grid) {
  const field::Description& field = job.field;
  const auto refusal = [&](int axis, const std::string& where, std::string_view remedy) {
    return bad_input(fmt::format("grid.{}: no particle can be in the grid \"{}\", since {} to {} is {}; {}",
                                 axis_names[axis], grid.name, grid.edges[axis].front(),
                                 grid.edges[axis].back(), where, remedy));
  };
  for (int a = 0; a < 2; ++a) {
    if (!reaches(field, a, {grid.edges[a].front(), grid.edges[a].back()}))
      return refusal(a, "outside " + extent_text(field, a), "give [from, to, cells] within that");
  }
  if (grid.edges[2].empty()) return {};
  const double low = grid.edges[2].front(), high = grid.edges[2].back();
  // Only a particle that leaves can be in a layer that touches the wall from beyond.
  const auto is_below = [&](double wall) {
    return high < wall || (high == wall && field.vertical.top_and_bottom != field::Boundary::leave);
  };
  if (const Span levels = extent_of(field, 2);
      is_layered_by_z(job, grid) && has_walls(field) && (is_below(levels[0]) || low > levels[1])) {
    return refusal(
        2, "outside " + extent_text(field, 2),
        field.vertical.has_ground() || field.vertical.pascals_per_unit > 0
            ? R"(give the layers in those units, or for metres above the ground, add vertical = "height")"
            : "give the layers in those units, and with that sign");
  }
  if (grid.vertical == "height" && is_ours(job, "height") && (is_below(0) || low > height_max(field))) {
    return refusal(2, high <= 0 ? "under the ground" : "above the top level",
                   "give the layers in metres above the ground, or for the field's own z, remove `vertical`");
  }
  return {};
}

bool is_past_an_open_wall(const Job& job, const Grid& grid, Span layer) {
  const field::Vertical& vertical = job.field.vertical;
  const bool is_open = vertical.top_and_bottom == field::Boundary::leave ||
                       (job.seeding.outsiders && job.seeding.outsiders->is_past_the_levels);
  if (!is_open || !has_walls(job.field)) return false;
  if (vertical.heights) return true;  // the axis is one column's, and says nothing of another's walls
  if (is_layered_by_z(job, grid)) {
    return layer[0] < top_over(job.field, ground_pressure_max) ||
           (layer[1] > job.field.axes[2].points.back() && !vertical.has_ground());
  }
  // A recorded variable may have any value beyond a wall.
  if (grid.vertical != "height" || !vertical.has_ground()) return true;
  return layer[1] > height_min(job.field);
}

std::vector<double> counting_edges(const Job& job, const Grid& grid) {
  std::vector<double> edges = grid.edges[2];
  const field::Description& field = job.field;
  if (edges.empty()) return edges;
  if (grid.vertical == "height" && field.vertical.has_ground() && edges.front() <= 0) edges.front() = -far;
  if (!is_layered_by_z(job, grid) || !has_walls(field)) return edges;
  const std::vector<double>& levels = field.axes[2].points;
  // Beyond a level there may be air if the walls are uneven, so there GridAdder puts a particle on its wall.
  const bool is_even = !field.vertical.has_uneven_walls();
  if (is_even && edges.front() <= levels.front()) edges.front() = -far;
  if (edges.back() >= levels.back()) edges.back() = is_even ? far : std::nextafter(edges.back(), far);
  return edges;
}

}  // namespace tidewright::job
