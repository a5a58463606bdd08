#include "dataset/cf/survey.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <numeric>

#include "dataset/cf/levels.hpp"
#include "dataset/cf/packing.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr std::uint64_t members_max = 65'536;

Result<> refuse_staggering(const Variable& variable) {
  const Array& array = variable.array();
  if (array.text("stagger").empty() &&
      std::ranges::none_of(array.dimensions, [](auto& d) { return d.name.ends_with("_stag"); }))
    return {};
  return variable.refuse(
      "it is on a staggered grid, which is not supported yet; interpolate the wind to the cells' centres");
}

// Longitudes of the grid's points, other than its own x coordinate.
const Array* find_longitudes(const Variable& variable) {
  for (const Array& other : variable.container().arrays()) {
    if (&other == variable.coordinate(x) || &other == &variable.array()) continue;
    const bool on_grid = spans(other, variable.dimension(x)) || spans(other, variable.dimension(y));
    const std::string units = variable.units_of(other);
    const bool named =
        has_any_of(other.name, {"lon"}) && (units.empty() || has_any_of(units, {"deg", "rad"}));
    if (on_grid && (named || other.text("standard_name") == "longitude" ||
                    (has_any_of(units, {"deg"}) && is_longitude_unit(units))))
      return &other;
  }
  return nullptr;
}

// The variable's own mapping, or else any in the file, since often only some variables name it.
std::string find_mapping(const Variable& variable) {
  const std::string own = variable.array().text("grid_mapping");
  const Array* mapping = variable.container().find(own.substr(0, own.find(':')));
  if (!own.empty())
    return mapping && mapping->has("grid_mapping_name") ? mapping->text("grid_mapping_name") : own;
  for (const Array& other : variable.container().arrays()) {
    if (other.has("grid_mapping_name")) return other.text("grid_mapping_name");
    if (other.has("grid_north_pole_latitude")) return "rotated_latitude_longitude";
  }
  return {};
}

// Ocean models label a curved grid with nominal longitudes, and give the true ones as `coordinates`.
bool has_other_longitudes(const Variable& variable) {
  const Array* along_x = variable.coordinate(x);
  return along_x && std::ranges::any_of(variable.attached(), [&](const Array* other) {
           if (other->dimensions.size() != 2 || !spans(*other, variable.dimension(x)) ||
               !spans(*other, variable.dimension(y)) || variable.role_of(*other) != x)
             return false;
           const auto nominal = variable.values_of(*along_x), own = variable.values_of(*other);
           if (!nominal || !own || nominal->empty()) return true;
           const std::size_t stride =
               other->dimensions[1] == *variable.dimension(x) ? 1 : other->dimensions[1].length;
           for (std::size_t i = 0; i < own->size(); ++i)
             if (std::abs(std::remainder((*own)[i] - (*nominal)[i / stride % nominal->size()], 360)) > 1e-3)
               return true;
           return false;
         });
}

// On a map, east is not along x, and a metre of x is not a metre of the Earth.
Result<> refuse_maps(const Variable& variable) {
  const Array* along_x = variable.coordinate(x);
  const std::string units = along_x ? variable.units_of(*along_x) : "", mapping = find_mapping(variable);
  const Array* longitudes = find_longitudes(variable);
  if (conversion(units, "m")) {
    if (variable.request().ignore_projection || (mapping.empty() && !longitudes)) return {};
    return variable.refuse(
        fmt::format("it is on a map projection ({}), which is not supported yet; regrid it to longitude and "
                    "latitude, or set "
                    "[field] projection = \"ignore\" to take it as flat, with the winds along its axes",
                    mapping.empty() ? fmt::format("its longitudes are \"{}\"", longitudes->name) : mapping));
  }
  const std::string meaning = along_x ? along_x->text("standard_name") : "";
  const bool rotated =
      meaning == "grid_longitude" || has_any_of(mapping, {"rotated"}) ||
      (along_x && has_any_of(along_x->name + along_x->text("long_name"), {"rlon", "rotated"}));
  const bool is_longitude = is_longitude_unit(units) || meaning == "longitude" ||
                            (along_x && boost::istarts_with(along_x->name, "lon"));
  const bool mapped = (longitudes && longitudes->dimensions.size() >= 2) ||
                      (!units.empty() && !mapping.empty() && mapping != "latitude_longitude");
  if (!rotated && (is_longitude ? !has_other_longitudes(variable) : !mapped)) return {};
  return variable.refuse(fmt::format(
      "it is on a curvilinear grid{}, which is not supported yet; regrid it to longitude and latitude, as "
      "`cdo remapbil` does",
      rotated ? " (a rotated pole)" : ""));
}

Result<> require_coordinates(const Variable& variable, const Survey& found) {
  std::vector<std::string> lines;
  for (const Role role : {x, y, z, time}) {
    constexpr std::array examples{"degrees_east", "degrees_north", "hPa", "hours since 2020-01-01"};
    const Dimension* dimension = variable.dimension(role);
    const Array* coordinate = role == time ? time_coordinate(variable) : variable.coordinate(role);
    if (role == z && (!dimension || dimension->length == 1 || !found.axes[z].units.empty())) continue;
    if (!coordinate && !dimension) return variable.refuse("it has no time; add a time coordinate");
    if (!coordinate)
      return variable.refuse(
          fmt::format("its dimension \"{}\" has no coordinate variable; add one", dimension->name));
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

Result<std::string> read_direction(const Variable& variable) {
  const std::string meaning = variable.array().text("standard_name");
  const std::string positive = variable.array().text("positive");
  std::string toward = has_any_of(positive, {"up"}) ? "up" : has_any_of(positive, {"down"}) ? "down" : "";
  for (const std::string word : {"up", "down", "east", "west", "north", "south"}) {
    if (!has_any_of("_" + meaning, {("_" + word + "ward_").c_str()})) continue;
    const bool is_vertical = word == "up" || word == "down";
    if (is_vertical && !toward.empty() && toward != word &&
        conversion_to_rate(variable.units_of(variable.array()), "m"))
      return variable.refuse(
          fmt::format("it is {}, but positive {}; correct one of them", meaning, positive));
    return word;
  }
  if (meaning.ends_with("x_wind") || has_any_of(meaning, {"_x_velocity"})) return "x";
  if (meaning.ends_with("y_wind") || has_any_of(meaning, {"_y_velocity"})) return "y";
  const std::string words = variable.array().text("long_name");
  const bool up = has_any_of(words, {"upward"}), down = has_any_of(words, {"downward"});
  if (toward.empty() && up != down) return up ? "up" : "down";
  return toward;
}

}  // namespace

Result<Survey> survey(Variable variable) {
  const Array& array = variable.array();
  if (!array.refusal.empty()) return variable.refuse(array.refusal);
  if (const Result<Packing> packing = Packing::of(array); !packing)
    return variable.refuse(packing.error().message);
  TW_TRY(refuse_staggering(variable));
  TW_TRY(variable.find_roles());
  TW_TRY(refuse_maps(variable));

  Survey found{variable.path(), array.name, variable.units_of(array)};
  found.dimensions = variable.dimensions();
  const auto keep = [](auto result, auto& in) {
    return result.map([&](auto& value) { in = std::move(value); });
  };
  for (const Role role : {x, y, z})
    TW_TRY(keep(read_axis(variable, variable.coordinate(role), role), found.axes[role]));
  found.is_logarithm = is_logarithm_of_pressure(array);
  TW_TRY(resolve_levels(variable, found));
  TW_TRY(check_lengths(variable));
  TW_TRY(require_coordinates(variable, found));
  if (const Array* level = find_lone(variable, z))
    TW_TRY(keep(read_axis(variable, level, z), found.lone_level));
  TW_TRY(keep(read_times(variable), found.times));
  TW_TRY(keep(read_members(variable), found.members));
  TW_TRY(keep(read_direction(variable), found.toward));
  return found;
}

}  // namespace tidewright::dataset::cf
