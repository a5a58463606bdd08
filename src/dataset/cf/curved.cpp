#include "dataset/cf/curved.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>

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
    const bool is_turned = std::ranges::any_of(other.numbers("north_pole_grid_longitude"), std::identity{});
    if ((own.empty() || other.name == own) && east.size() == 1 && north.size() == 1 && !is_turned)
      return {east[0], north[0]};
  }
  return {};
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
  return pole == other.pole && std::ranges::equal(samples, other.samples, [](double a, double b) {
           return std::abs(std::remainder(a - b, 360)) <= float_slack || (std::isnan(a) && std::isnan(b));
         });
}

Result<std::optional<Curved>> find_curved(const Variable& variable) {
  const Request& request = variable.request();
  const Array* along_x = variable.coordinate(x);
  const std::string units = along_x ? variable.units_of(*along_x) : "";
  Curved curved{.mapping = find_mapping(variable),
                .pole = find_pole(variable),
                .is_map = conversion(units, "m").has_value()};
  const bool is_told = !request.mesh.empty() || !request.coordinates.empty();
  const bool seems_so =
      curved.is_map ? !request.ignore_projection && (!curved.mapping.empty() || find_longitudes(variable))
                    : is_curved_in_degrees(variable, units, curved.mapping);
  const bool is_of_roms =
      !curved.is_map && is_any_of(variable.dimension(x)->name, {"xi_rho", "xi_u", "xi_v"});
  if (!is_told && !seems_so && !is_of_roms) return std::nullopt;

  const Array *longitudes = find_sheet(variable, x), *latitudes = find_sheet(variable, y);
  if (longitudes && latitudes && longitudes != latitudes) {
    curved.longitudes = longitudes->name;
    curved.latitudes = latitudes->name;
    for (const Array* sheet : {longitudes, latitudes}) TW_TRY(variable.add_samples(*sheet, curved.samples));
  } else if (curved.is_map && !is_told) {
    // On a map, east is not along x, and a metre of x is not a metre of the Earth.
    return variable.refuse(
        fmt::format("it is on a map projection{}, but has no longitude and latitude for each point; add "
                    "them, name their file in "
                    "[field] mesh, or set [field] projection = \"ignore\" to take it as flat, with the winds "
                    "along its axes",
                    curved.mapping.empty() ? "" : " (" + curved.mapping + ")"));
  }
  return curved;
}

}  // namespace tidewright::dataset::cf
