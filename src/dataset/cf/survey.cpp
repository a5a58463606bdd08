#include "dataset/cf/survey.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <numeric>

#include "dataset/cf/levels.hpp"
#include "dataset/cf/packing.hpp"
#include "dataset/cf/units.hpp"
#include "field/ruler.hpp"

namespace tidewright::dataset::cf {
namespace {

Result<> refuse_staggering(const Variable& variable) {
  const Array& array = variable.array();
  if (array.text("stagger").empty() &&
      std::ranges::none_of(array.dimensions, [](auto& d) { return d.name.ends_with("_stag"); }))
    return {};
  return variable.refuse(
      "it is on WRF's staggered grid, which is not supported; interpolate the wind to the cells' centres");
}

Result<> refuse_unstructured(const Variable& variable) {
  const Array& array = variable.array();
  const auto counts_cells = [](const Dimension& d) {
    return is_any_of(d.name, {"node", "nele", "ncells", "nedges", "nod2", "elem"}) ||
           has_any_of(d.name, {"hgrid_node"});
  };
  if (array.text("mesh").empty() && std::ranges::none_of(array.dimensions, counts_cells)) return {};
  return variable.refuse(
      "it is on an unstructured mesh, which is not supported; interpolate it to a grid fine enough for the "
      "coasts, and set [field] land = \"still\"");
}

// An ocean model's levels that follow the sea floor.
bool is_sigma_of_the_sea(const Variable& variable) {
  const Dimension* along = variable.dimension(z);
  const Array* level = variable.coordinate(z);
  return along && along->length > 1 &&
         (is_any_of(along->name, {"s_rho", "s_w", "siglay", "siglev"}) ||
          (level && has_any_of(level->text("standard_name"), {"ocean_s", "ocean_double_sigma"})));
}

Result<> require_coordinates(const Variable& variable, const Survey& found) {
  std::vector<std::string> lines;
  for (const Role role : {x, y, z, time}) {
    constexpr std::array examples{"degrees_east", "degrees_north", "hPa", "hours since 2020-01-01"};
    const Dimension* dimension = variable.dimension(role);
    const Array* coordinate = role == time ? time_coordinate(variable) : variable.coordinate(role);
    if (role == z && (!dimension || dimension->length == 1 || !found.axes[z].units.empty())) continue;
    if (role == time ? found.steady : role != z && found.curved) continue;
    if (!coordinate)
      return variable.refuse(fmt::format("its dimension \"{}\" has no coordinate variable; add one{}",
                                         dimension->name,
                                         role == z      ? ""
                                         : role == time ? ", or set [field] steady = true"
                                                        : ", or name the grid's file in [field] mesh"));
    if (variable.units_of(*coordinate).empty())
      lines.push_back(fmt::format("{} = \"{}\"", coordinate->name, examples[role]));
  }
  if (lines.empty()) return {};
  return variable.refuse(fmt::format("its coordinates lack units; give them under [field.units], such as {}",
                                     fmt::join(lines, ", ")));
}

// In NetCDF-4 and Zarr each array has a shape of its own, and a writer that is cut short leaves them unequal.
Result<> check_lengths(const Variable& variable) {
  for (const Role role : {x, y, z, time, member}) {
    const Array* coordinate = variable.coordinate(role);
    if (const Dimension* along = variable.dimension(role); coordinate && coordinate->dimensions[0] != *along)
      return variable.refuse(
          fmt::format("it has {} values along \"{}\", whose coordinate has {}; write the file again",
                      along->length, along->name, coordinate->dimensions[0].length));
  }
  return {};
}

Result<Coordinate> read_axis(const Variable& variable, const Array* coordinate, Role role) {
  if (coordinate == nullptr) return Coordinate{.points = {0}};
  Result<std::vector<double>> points = variable.values_of(*coordinate);
  TW_TRY(points);
  if (points->empty())
    return variable.refuse(fmt::format("\"{}\" has no values; supply a larger grid", coordinate->name));
  Coordinate axis{coordinate->name, variable.units_of(*coordinate), std::move(*points),
                  boost::to_lower_copy(coordinate->text("positive"))};
  if (has_any_of(axis.units, {"deg"}) && has_any_of(axis.units, {"west", "south", "_w", "_s"}))
    return variable.refuse(
        fmt::format("\"{}\" is in {}; give it in degrees east or north", axis.name, axis.units));
  if (role != z) return axis;
  if (has_any_of(axis.positive, {"up", "down"})) {
    axis.positive = has_any_of(axis.positive, {"up"}) ? "up" : "down";
  } else {
    const bool depth =
        has_any_of(axis.name + coordinate->text("standard_name") + coordinate->text("long_name"), {"depth"});
    axis.positive = depth || conversion(axis.units, "Pa") ? "down" : conversion(axis.units, "m") ? "up" : "";
  }
  return axis;
}

// Puts pressures in place of the labels of levels that follow the ground.
Result<> resolve_levels(const Variable& variable, Survey& found) {
  Coordinate& level = found.axes[z];
  const Request& request = variable.request();
  if (level.name.empty() || request.levels_as_labelled) return {};
  const std::string hint =
      request.levels_are_hybrid ? "the job says so" : hint_of_model_levels(variable, level.points);
  if (hint.empty()) return {};
  // Asked for with the winds, ECMWF's lnsp gets all their levels, and has values only on the first.
  if (found.is_logarithm && level.points[0] == 1) {
    level.points.resize(1);
    found.dimensions[z] = -1;
  }
  if (level.points.size() == 1) {  // it stands for any z, and its label must not pass for a pressure
    level.units = std::string("1");
    return {};
  }
  Result<Hybrid> hybrid = find_hybrid(variable, level.points, hint);
  TW_TRY(hybrid);
  level = {level.name, "Pa", hybrid->pressures(), "down"};
  found.hybrid = std::move(*hybrid);
  return {};
}

// Tools keep the names of a logarithm when they undo it. The logarithm of a pressure is about 11.
Result<> look_for_logarithms(const Variable& variable, Survey& found) {
  std::vector<double> samples;
  // A job may never come to a piece that is damaged.
  const Result<> read = variable.add_samples(variable.array(), samples, variable.dimensions()[z]);
  if (!read && read.error().kind == Error::Kind::unavailable) return read;
  std::erase_if(samples, [](double value) { return !(value > 0 && value < 2e5); });
  if (!samples.empty()) found.holds_logarithms = std::ranges::min(samples) < 20;
  return {};
}

}  // namespace

Result<Survey> survey(Variable variable) {
  const Array& array = variable.array();
  if (!array.refusal.empty()) return variable.refuse(array.refusal);
  if (const Result<Packing> packing = Packing::of(array); !packing)
    return variable.refuse(packing.error().message);
  TW_TRY(refuse_staggering(variable));
  TW_TRY(refuse_unstructured(variable));
  TW_TRY(variable.find_roles());
  if (is_sigma_of_the_sea(variable))
    return variable.refuse(
        "it is on sigma levels, which are not supported; keep one of them, as `ncks -d s_rho,-1` keeps the "
        "top one, or interpolate it to depths");

  Survey found{variable.path(), array.name, variable.units_of(array)};
  found.dimensions = variable.dimensions();
  const auto keep = [](auto result, auto& in) {
    return result.map([&](auto& value) { in = std::move(value); });
  };
  TW_TRY(keep(find_curved(variable), found.curved));
  for (const Role role : {x, y, z})
    TW_TRY(keep(read_axis(variable, variable.coordinate(role), role), found.axes[role]));
  for (const Role role : {x, y}) {
    const Dimension& along = *variable.dimension(role);
    found.dimension_names[role] = along.name;
    if (!found.curved || variable.coordinate(role)) continue;
    if (along.length == 0 || along.length > field::cells_max)
      return variable.refuse(
          fmt::format("it has {} values along \"{}\"; supply another region", along.length, along.name));
    found.axes[role] = {along.name, "", std::vector<double>(along.length)};
    std::iota(found.axes[role].points.begin(), found.axes[role].points.end(), 0);
  }
  found.steady = is_steady(variable);
  found.is_logarithm = is_logarithm_of_pressure(array);
  TW_TRY(resolve_levels(variable, found));
  TW_TRY(check_lengths(variable));
  TW_TRY(require_coordinates(variable, found));
  if (found.is_logarithm)
    TW_TRY(look_for_logarithms(variable, found));
  else
    found.holds_logarithms = false;
  if (const Array* level = find_lone(variable, z))
    TW_TRY(keep(read_axis(variable, level, z), found.lone_level));
  if (found.steady)
    found.times.seconds = {0};
  else
    TW_TRY(keep(read_times(variable), found.times));
  TW_TRY(keep(read_members(variable), found.members));
  TW_TRY(keep(read_direction(variable, found), found.direction));
  if (const std::vector<double> apart = array.numbers("GRIB_height_apart"); !apart.empty())
    found.height_apart = apart[0];
  found.decisions = variable.decisions();
  return found;
}

}  // namespace tidewright::dataset::cf
