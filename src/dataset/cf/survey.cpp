#include "dataset/cf/survey.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <numeric>

#include "dataset/cf/datum.hpp"
#include "dataset/cf/ground.hpp"
#include "dataset/cf/levels.hpp"
#include "dataset/cf/mapping.hpp"
#include "dataset/cf/packing.hpp"
#include "dataset/cf/stagger.hpp"
#include "dataset/cf/units.hpp"
#include "field/ruler.hpp"

namespace tidewright::dataset::cf {
namespace {

Result<Survey> survey_at_centres(const Variable& variable, const Stagger& stagger) {
  Result<Survey> found = survey(variable.with_header(stagger.centred));
  TW_TRY(found);
  if (!found->needs_heights || !found->curved)
    return variable.refuse(
        "it is on WRF's staggered grid, which is supported only with its model levels, XLONG and XLAT; "
        "supply "
        "those, and leave out [field] levels, or interpolate the wind to the cells' centres");
  found->on_faces_across = stagger.across;
  field::add(found->decisions, {"place of " + found->name, "on the faces of cells", "its dimensions"});
  return found;
}

Result<> refuse_unstructured(const Variable& variable) {
  const Array& array = variable.array();
  const auto counts_cells = [](const Dimension& d) {
    return is_any_of(d.name, {"node", "nele", "ncells", "nedges", "nod2", "elem", "ncol", "nvertices"}) ||
           has_any_of(d.name, {"hgrid_node"});
  };
  const bool is_marked =
      !array.text("mesh").empty() ||
      (array.text("CDI_grid_type") == "unstructured" && !array.has("grid_mapping") &&
       std::ranges::none_of(array.dimensions, [&](const Dimension& d) { return variable.role_of(d) == x; }));
  if (!is_marked && std::ranges::none_of(array.dimensions, counts_cells)) return {};
  return variable.refuse(
      "it is on an unstructured mesh, which is not supported; interpolate it to a grid fine enough for the "
      "coasts, and set [field] land = \"still\"" +
      hint_at_rings(variable));
}

Result<> refuse_faces(const Variable& variable) {
  for (const Dimension& along : variable.array().dimensions)
    if (along.length > 1 && is_any_of(along.name, {"face", "faces", "tile", "nf"}) &&
        variable.role_of(along) == unknown)
      return variable.refuse(
          fmt::format("its dimension \"{}\" counts the faces of an LLC or cubed-sphere grid, which is not "
                      "supported; select "
                      "one face, or interpolate them to one grid",
                      along.name));
  return {};
}

Result<> require_coordinates(const Variable& variable, const Survey& found) {
  std::vector<std::string> lines;
  for (const Role role : {x, y, z, time}) {
    constexpr std::array examples{"degrees_east", "degrees_north", "hPa", "hours since 2020-01-01"};
    const Dimension* dimension = variable.dimension(role);
    const Array* coordinate = role == time ? time_coordinate(variable) : variable.coordinate(role);
    if (role == z && (!dimension || dimension->length == 1 || !found.axes[z].units.empty())) continue;
    if (role == time ? found.steady : role != z && (found.curved || found.rings)) continue;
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

// GRIB dates even a constant, which tells its copies apart. 0 if it has no date.
double date_of_copy(Variable variable) {
  if (variable.request().format != field::Format::grib || is_steady(variable)) return 0;
  const Result<Times> times = read_times(variable);
  return times ? times->seconds.front() : 0;
}

Result<Coordinate> read_axis(const Variable& variable, const Array* coordinate) {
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
  return axis;
}

}  // namespace

Result<Survey> survey(Variable variable) {
  const Array& array = variable.array();
  if (!array.refusal.empty()) return variable.refuse(array.refusal);
  if (const Result<Packing> packing = Packing::of(array); !packing)
    return variable.refuse(packing.error().message);
  const Result<std::optional<Stagger>> stagger = find_stagger(variable);
  TW_TRY(stagger);
  if (*stagger) return survey_at_centres(variable, **stagger);
  const std::optional<int> cells = find_cells(variable);
  if (!cells) TW_TRY(refuse_unstructured(variable));
  TW_TRY(refuse_faces(variable));
  TW_TRY(variable.find_roles(cells));
  TW_TRY(refuse_sigma_of_the_sea(variable));

  Survey found{variable.path(), array.name, variable.units_of(array)};
  found.dimensions = variable.dimensions();
  const auto keep = [](auto result, auto& in) {
    return result.map([&](auto& value) { in = std::move(value); });
  };
  if (!cells) TW_TRY(keep(find_curved(variable), found.curved));
  if (!cells && !found.curved) TW_TRY(refuse_unnamed_map(variable));
  for (const Role role : {x, y, z})
    TW_TRY(keep(read_axis(variable, variable.coordinate(role)), found.axes[role]));
  if (cells) TW_TRY(read_rings(variable, found));
  if (variable.request().is_healpix_nested && !(found.rings && found.rings->nside > 0))
    return variable.refuse("it is not on a HEALPix grid; leave out [field] healpix_order");
  for (const Role role : {x, y}) {
    if (cells) break;
    const Dimension& along = *variable.dimension(role);
    found.dimension_names[role] = along.name;
    if (!found.curved || variable.coordinate(role)) continue;
    if (along.length == 0 || along.length > field::cells_max)
      return variable.refuse(
          fmt::format("it has {} values along \"{}\"; supply another region", along.length, along.name));
    found.axes[role] = {along.name, "", std::vector<double>(along.length)};
    std::iota(found.axes[role].points.begin(), found.axes[role].points.end(), 0);
  }
  found.steady = is_steady(variable) || gives_steady_heights(variable, found.axes[z]);
  TW_TRY(check_lengths(variable));
  TW_TRY(read_ground(variable, found));
  TW_TRY(read_levels(variable, found));
  TW_TRY(require_coordinates(variable, found));
  read_datums(variable, found);
  if (const Array* level = find_lone(variable, z)) TW_TRY(keep(read_axis(variable, level), found.lone_level));
  if (found.steady)
    found.times.seconds = {date_of_copy(variable)};
  else
    TW_TRY(keep(read_times(variable), found.times));
  found.flux = read_surface_flux(variable, found.times);
  TW_TRY(keep(read_members(variable), found.members));
  TW_TRY(keep(read_direction(variable, found), found.direction));
  if (const std::vector<double> apart = array.numbers("GRIB_height_apart"); !apart.empty())
    found.height_apart = apart[0];
  found.decisions = variable.decisions();
  return found;
}

}  // namespace tidewright::dataset::cf
