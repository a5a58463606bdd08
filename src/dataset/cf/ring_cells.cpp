// Holds the coordinates of a ring grid's cells against its geometry. Attributes outlive sorting and
// selecting.
#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "dataset/cf/rings.hpp"
#include "dataset/cf/survey.hpp"
#include "field/maths.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr double cell_slack = 0.1;  // coordinates are often floats, or rounded to a few digits

enum class Tells { nothing, index, longitude, latitude };

Tells told_by(const Variable& variable, const Array& other, const Dimension& cells) {
  if (other.dimensions != std::vector{cells} || other.type == Type::other) return Tells::nothing;
  const std::string meaning = other.text("standard_name"), units = variable.units_of(other);
  const bool is_angle = boost::istarts_with(units, "deg");
  if (meaning == "longitude" || (is_angle && is_longitude_unit(units)) ||
      is_any_of(other.name, {"lon", "lons", "longitude", "longitudes", "clon"}))
    return Tells::longitude;
  if (meaning == "latitude" || (is_angle && has_any_of(units, {"north", "_n"})) ||
      is_any_of(other.name, {"lat", "lats", "latitude", "latitudes", "clat"}))
    return Tells::latitude;
  const bool is_named_so =
      other.name == cells.name || is_any_of(other.name, {"cell", "cells", "cell_id", "cell_ids", "cell_index",
                                                         "healpix_index", "ipix", "pix", "pixel", "pixels"});
  return is_named_so || meaning == "healpix_index" || other.has("grid_name") ? Tells::index : Tells::nothing;
}

Result<> check_coordinate(const Variable& variable, const Survey& found, const Array& coordinate,
                          Tells tells) {
  const field::Rings& rings = *found.rings;
  const double to_degrees =
      boost::istarts_with(variable.units_of(coordinate), "rad") ? 1 / field::maths::degree : 1;
  const bool may_count_from_one = !coordinate.has("standard_name") && !coordinate.has("grid_name");
  std::int32_t cell = 0, first_index = 0;
  const auto expected = [&]() -> std::pair<double, double> {  // and by how much it may be missed
    if (tells == Tells::index) return {first_index + cell, coordinate.type == Type::f32 ? cell * 0x1p-24 : 0};
    const field::Rings::Point place = rings.point_of(cell);
    if (tells == Tells::latitude) return {found.axes[y].points[place.row], cell_slack * 180 / rings.rows()};
    return {rings.longitude_of(place), cell_slack * 360 / rings.points_in(place.row)};
  };
  return variable.scan(coordinate, [&](std::span<const double> values) -> Result<> {
    if (cell == 0 && may_count_from_one && values[0] == 1) first_index = 1;
    for (const double value : values) {
      const auto [right, slack] = expected();
      const double error = std::abs(value * to_degrees - right);
      if (!(error <= slack || (tells == Tells::longitude && std::abs(error - 360) <= slack)))
        return variable.refuse(
            fmt::format("its grid is said to be {}, but \"{}\" is {:.9g} at cell {}, and not {:.9g}; supply "
                        "all the cells in "
                        "that order, or correct what is said of them",
                        rings.name(), coordinate.name, value, cell, right / to_degrees));
      ++cell;
    }
    return {};
  });
}

}  // namespace

Result<> check_cells(const Variable& variable, const Survey& found) {
  const Dimension& cells = variable.array().dimensions[found.dimensions[x]];
  for (const Array& other : variable.container().arrays())
    if (const Tells tells = told_by(variable, other, cells); tells != Tells::nothing)
      TW_TRY(check_coordinate(variable, found, other, tells));
  return {};
}

}  // namespace tidewright::dataset::cf
