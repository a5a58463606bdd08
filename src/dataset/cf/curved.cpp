#include "dataset/cf/curved.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>

#include "dataset/cf/mapping.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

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

// The array that gives this coordinate for each of the variable's points: one that it names, or the only one.
const Array* find_sheet(const Variable& variable, Role role) {
  const auto fits = [&](const Array& other) {
    const bool is_named = has_any_of(other.name, {role == x ? "lon" : "lat"});
    const std::string units = variable.units_of(other);
    return other.type != Type::other && other.refusal.empty() && spans(other, variable.dimension(x)) &&
           spans(other, variable.dimension(y)) &&
           values_in(other.shape()) == variable.dimension(x)->length * variable.dimension(y)->length &&
           (has_any_of(units, {"deg"}) ? is_named || variable.role_of(other) == role
                                       : is_named && units.empty());
  };
  for (const Array* other : variable.attached())
    if (fits(*other)) return other;
  const std::vector<Array>& all = variable.container().arrays();
  return std::ranges::count_if(all, fits) == 1 ? &*std::ranges::find_if(all, fits) : nullptr;
}

std::vector<double> find_pole(const Variable& variable) {
  const std::string own = variable.array().text("grid_mapping");
  for (const Array& other : variable.container().arrays()) {
    const auto east = other.numbers("grid_north_pole_longitude"),
               north = other.numbers("grid_north_pole_latitude");
    const auto turn = other.numbers("north_pole_grid_longitude");
    if ((own.empty() || other.name == own) && east.size() == 1 && north.size() == 1)
      return {east[0], north[0], turn.empty() ? 0 : turn[0]};
  }
  return {};
}

// The error says what the file's mapping lacks.
Result<std::string> find_projection(const Variable& variable, const std::string& units) {
  if (!variable.request().projection.empty()) return variable.request().projection;
  const std::string own = variable.array().text("grid_mapping");
  const std::vector<Array>& all = variable.container().arrays();
  const auto is_it = [&](const Array& other) {
    return own.empty() ? other.has("grid_mapping_name") : other.name == own.substr(0, own.find(':'));
  };
  if (std::ranges::count_if(all, is_it) != 1) return bad_input("is not given");
  return projection_of(*std::ranges::find_if(all, is_it), conversion(units, "m").value_or(1));
}

std::optional<Curved::Sgrid> find_sgrid(const Variable& variable) {
  const std::optional<Topology>& topology = variable.topology();
  if (!topology) return std::nullopt;
  Curved::Sgrid sgrid{topology->node_coordinates, topology->face_coordinates};
  for (const Role role : {x, y}) {
    const auto along = topology->dimensions.find(variable.dimension(role)->name);
    if (along == topology->dimensions.end()) return std::nullopt;
    sgrid.padding[role] = along->second.padding;
  }
  return sgrid;
}

// Axes in degrees or metres say where each variable lies, unless the nodes are given point by point.
bool needs_sgrid(const Variable& variable, const Curved& curved, const std::string& units) {
  if (!curved.sgrid) return false;
  const std::vector<std::string>& names = curved.sgrid->node_coordinates;
  const Array* nodes = names.empty() ? nullptr : variable.container().find(names[0]);
  return (!curved.is_map && !has_any_of(units, {"deg"})) ||
         (nodes && nodes->dimensions.size() > 1 && !variable.request().ignore_projection);
}

bool is_curved_in_degrees(const Variable& variable, const std::string& units, const std::string& mapping) {
  const Array *along_x = variable.coordinate(x), *longitudes = find_longitudes(variable);
  const std::string meaning = along_x ? along_x->text("standard_name") : "";
  const bool rotated =
      meaning == "grid_longitude" || has_any_of(mapping, {"rotated"}) ||
      (along_x && has_any_of(along_x->name + along_x->text("long_name"), {"rlon", "rotated"}));
  const bool is_longitude = is_longitude_unit(units) || meaning == "longitude" ||
                            (along_x && boost::istarts_with(along_x->name, "lon"));
  const bool mapped = (longitudes && longitudes->dimensions.size() >= 2) ||
                      (!units.empty() && !mapping.empty() && mapping != "latitude_longitude");
  return rotated || (is_longitude ? has_other_longitudes(variable) : mapped);
}

}  // namespace

bool Curved::has_the_points_of(const Curved& other) const {
  constexpr double float_slack = 4e-5;  // one file may have floats where another has doubles
  const auto is_centred = [](const Curved& curved) {
    return std::array{curved.sgrid->padding[0].has_value(), curved.sgrid->padding[1].has_value()};
  };
  if (sgrid && other.sgrid && is_centred(*this) != is_centred(other)) return false;
  return pole == other.pole && (!samples.empty() || projection == other.projection) &&
         std::ranges::equal(samples, other.samples, [](double a, double b) {
           return std::abs(std::remainder(a - b, 360)) <= float_slack || (std::isnan(a) && std::isnan(b));
         });
}

Result<std::optional<Curved>> find_curved(const Variable& variable) {
  const Request& request = variable.request();
  const Array* along_x = variable.coordinate(x);
  const std::string units = along_x ? variable.units_of(*along_x) : "";
  Curved curved{.mapping = find_mapping(variable),
                .pole = find_pole(variable),
                .is_map = conversion(units, "m").has_value(),
                .sgrid = find_sgrid(variable)};
  const bool is_told = !request.mesh.empty() || !request.coordinates.empty() || !request.projection.empty() ||
                       needs_sgrid(variable, curved, units);
  const bool seems_so =
      curved.is_map ? !request.ignore_projection && (!curved.mapping.empty() || find_longitudes(variable))
                    : is_curved_in_degrees(variable, units, curved.mapping);
  const bool is_of_roms =
      !curved.is_map && is_any_of(variable.dimension(x)->name, {"xi_rho", "xi_u", "xi_v"});
  const Array* corners = variable.container().find("XG");
  const bool is_of_mitgcm =
      !curved.is_map && !has_any_of(units, {"deg"}) && corners && corners->dimensions.size() == 2;
  if (!is_told && !seems_so && !is_of_roms && !is_of_mitgcm) return std::nullopt;

  const Result<std::string> projection = find_projection(variable, units);
  curved.projection = projection.value_or("");
  const Array *longitudes = find_sheet(variable, x), *latitudes = find_sheet(variable, y);
  if (longitudes && latitudes && longitudes != latitudes) {
    curved.longitudes = longitudes->name;
    curved.latitudes = latitudes->name;
    for (const Array* sheet : {longitudes, latitudes}) TW_TRY(variable.add_samples(*sheet, curved.samples));
  } else if (curved.is_map && !is_told && !projection) {
    // On a map, east is not along x, and a metre of x is not a metre of the Earth.
    return variable.refuse(fmt::format(
        "it is on a map projection{} that {}, and has no longitude and latitude for each point; give a "
        "PROJ string in [field] projection, or set projection = \"ignore\" to take it as flat, with "
        "the winds along its axes",
        curved.mapping.empty() ? "" : " (" + curved.mapping + ")", projection.error().message));
  }
  return curved;
}

}  // namespace tidewright::dataset::cf
