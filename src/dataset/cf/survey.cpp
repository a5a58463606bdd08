#include "dataset/cf/survey.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <numeric>
#include <set>

#include "dataset/cf/direction.hpp"
#include "dataset/cf/levels.hpp"
#include "dataset/cf/packing.hpp"
#include "dataset/cf/units.hpp"
#include "field/ruler.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr std::uint64_t members_max = 65'536;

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

bool is_steady(const Variable& variable) {
  const Dimension* along = variable.dimension(time);
  if (variable.request().steady) return !along || along->length == 1;
  return !along && !time_coordinate(variable);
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

// A coordinate with that part which is a single number.
const Array* find_lone(const Variable& variable, Role role) {
  const auto found = std::ranges::find_if(variable.attached(), [&](const Array* other) {
    return other->type != Type::other && values_in(other->shape()) == 1 && variable.role_of(*other) == role;
  });
  return variable.dimension(role) || found == variable.attached().end() ? nullptr : *found;
}

Result<std::vector<double>> read_members(const Variable& variable) {
  const Dimension* along = variable.dimension(member);
  if (along && (along->length == 0 || along->length > members_max))
    return variable.refuse(fmt::format("it has {} members; write from 1 to {}", along->length, members_max));
  if (const Array* numbers = along ? variable.coordinate(member) : find_lone(variable, member))
    return variable.values_of(*numbers);
  std::vector<double> places(along && along->length > 1 ? along->length : 0);
  std::iota(places.begin(), places.end(), 0);
  return places;
}

// The first strings along their dimension that tell them all apart, or else the first that there are.
Result<> read_member_labels(const Variable& variable, Survey& found) {
  const Dimension* along = variable.dimension(member);
  if (!along || variable.coordinate(member)) return {};
  for (const Array* other : variable.attached()) {
    if (other->type != Type::other || other->dimensions.empty() || other->dimensions[0] != *along) continue;
    Result<std::vector<std::string>> labels = variable.labels_of(*other);
    if (!labels && along->length == 1 && labels.error().kind != Error::Kind::unavailable) continue;
    TW_TRY(labels);
    if (labels->size() != along->length) continue;
    if (along->length > 1 && std::set(labels->begin(), labels->end()).size() == along->length) {
      found.member_labels = std::move(*labels);
      found.loose_labels.clear();
      break;
    }
    if (found.loose_labels.empty()) found.loose_labels = std::move(*labels);
  }
  return {};
}

Result<std::string> read_direction(const Variable& variable, const Coordinate& level) {
  const std::string meaning = variable.array().text("standard_name");
  const std::string positive = variable.array().text("positive");
  std::string toward = has_any_of(positive, {"up"}) ? "up" : has_any_of(positive, {"down"}) ? "down" : "";
  if (meaning.starts_with("grid_eastward_")) return "x";
  if (meaning.starts_with("grid_northward_")) return "y";
  for (const std::string word : {"up", "down", "east", "west", "north", "south"}) {
    if (!has_any_of("_" + meaning, {("_" + word + "ward_").c_str()})) continue;
    const bool is_vertical = word == "up" || word == "down";
    if (is_vertical && !toward.empty() && toward != word &&
        conversion_to_rate(variable.units_of(variable.array()), "m"))
      return variable.refuse(
          fmt::format("it is {}, but positive {}; correct one of them", meaning, positive));
    return word;
  }
  if (meaning.ends_with("x_wind") || has_any_of("_" + meaning, {"_x_velocity", "_x_sea_"})) return "x";
  if (meaning.ends_with("y_wind") || has_any_of("_" + meaning, {"_y_velocity", "_y_sea_"})) return "y";
  return toward.empty() ? direction_described(variable.array().text("long_name"), level.positive) : toward;
}

// Readers of GRIB take the standard_name from a table of parameters, and keep the message's own flag and
// kind of grid beside it. Regridding keeps both, and CDO keeps only the kind.
std::string sign_of_grib_grid(const Variable& variable, const Survey& found) {
  const Array& array = variable.array();
  for (const std::string prefix : {"GRIB_", ""}) {
    const std::string flag = prefix + "uvRelativeToGrid", kind = array.text(prefix + "gridType");
    // Only a rotated grid has axes of its own in degrees.
    const bool is_regridded = !found.curved && has_any_of(found.axes[x].units, {"deg"}) &&
                              !(variable.request().ignore_projection && has_any_of(kind, {"rotated"}));
    const bool is_set = array.numbers(flag) == std::vector{1.0} || array.text(flag) == "1";
    const bool is_map =
        has_any_of(kind, {"lambert", "stereographic", "rotated", "albers", "transverse", "space_view"});
    if (is_map && (found.curved || is_regridded) && !array.has(flag))
      return fmt::format(
          "its {}gridType is {}, and it has no uvRelativeToGrid to say whether it is along that grid", prefix,
          kind);
    if (is_set &&
        (found.curved ? !is_any_of(kind, {"regular_ll", "regular_gg", "mercator"}) : is_map && is_regridded))
      return fmt::format("its {} says that it is along GRIB's grid", flag);
  }
  return {};
}

bool is_said_positive_up(const Array& array) {
  if (array.has("positive")) return has_any_of(array.text("positive"), {"up"});
  const std::string description = array.text("long_name");
  return has_any_of(description, {"positive"}) && direction_described(description, "up") == "up";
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
  TW_TRY(read_member_labels(variable, found));
  TW_TRY(keep(read_direction(variable, found.axes[z]), found.toward));
  found.may_be_down = read_direction(variable, {.positive = "up"}).value_or("") == up_or_down;
  found.sign_of_grib_grid = sign_of_grib_grid(variable, found);
  if (const std::vector<double> apart = array.numbers("GRIB_height_apart"); !apart.empty())
    found.height_apart = apart[0];
  found.is_named_by_iris = array.has("GRIB_PARAM");
  found.is_said_positive_up = is_said_positive_up(array);
  return found;
}

}  // namespace tidewright::dataset::cf
