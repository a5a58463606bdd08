#include "dataset/mesh/points.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "dataset/cf/units.hpp"
#include "dataset/mesh/projection.hpp"

namespace tidewright::dataset {

using cf::Survey;

std::optional<std::int32_t> shift_between(const std::vector<double>& faces,
                                          const std::vector<double>& centres) {
  const auto shift = static_cast<std::size_t>(std::ranges::upper_bound(centres, faces[0]) - centres.begin());
  if (faces.size() < 2 || shift + faces.size() - 1 > centres.size()) return std::nullopt;
  for (std::size_t k = 0; k + 1 < faces.size(); ++k)
    if (!(faces[k] < centres[k + shift] && centres[k + shift] < faces[k + 1])) return std::nullopt;
  return static_cast<std::int32_t>(shift);
}

std::optional<std::array<std::int32_t, 2>> shifts_of_axes(const Survey& u, const Survey& v) {
  const auto along_x = shift_between(u.axes[0].points, v.axes[0].points);
  const auto along_y = shift_between(v.axes[1].points, u.axes[1].points);
  return along_x && along_y ? std::optional(std::array{*along_x, *along_y}) : std::nullopt;
}

bool PointFinder::has_mapping() const {
  return u_.curved &&
         (u_.curved->is_map ? !u_.curved->projection.empty()
                            : !u_.curved->pole.empty() && cf::has_any_of(u_.axes[0].units, {"deg"}));
}

bool PointFinder::is_on_axes() const {
  return request_.coordinates.empty() &&
         (!u_.curved || (has_mapping() && request_.mesh.empty() && shifts_of_axes(u_, v_)));
}

std::optional<std::array<std::int32_t, 2>> PointFinder::sgrid_shifts() const {
  if (!u_.curved || !u_.curved->sgrid || !v_.curved || !v_.curved->sgrid) return std::nullopt;
  const auto &u = u_.curved->sgrid->padding, &v = v_.curved->sgrid->padding;
  return !u[0] && u[1] && v[0] && !v[1] ? std::optional(std::array{*v[0], *u[1]}) : std::nullopt;
}

Result<Sheet> PointFinder::read_points() const {
  if (!request_.coordinates.empty()) return files_.read(request_.coordinates[0], request_.coordinates[1]);
  const cf::Curved& curved = *u_.curved;
  if (!curved.longitudes.empty() && request_.projection.empty()) {
    if (curved.rival.empty())
      return files_.read(curved.longitudes, curved.latitudes).and_then([&](Sheet sheet) {
        return on_earth(std::move(sheet));
      });
    return u_.refuse(fmt::format(
        R"(it names more than one pair of longitudes and latitudes, among them "{}", "{}" and "{}"; name its )"
        "own in [field] coordinates",
        curved.longitudes, curved.latitudes, curved.rival));
  }
  if (has_mapping()) return on_earth(sheet_of_axes(u_.axes[0], u_.axes[1]));
  if (const auto& sgrid = curved.sgrid;
      sgrid && sgrid->padding[0].has_value() == sgrid->padding[1].has_value())
    if (const auto& names = sgrid->padding[0] ? sgrid->face_coordinates : sgrid->node_coordinates;
        !names.empty())
      return files_.read(names[0], names[1]).and_then([&](Sheet sheet) {
        return on_earth(std::move(sheet));
      });
  return u_.refuse(
      fmt::format("it is on a curvilinear grid{}, but has no longitudes and latitudes; name them in "
                  "[field] coordinates, and their file in [field] mesh",
                  curved.mapping.empty() ? "" : " (" + curved.mapping + ")"));
}

// From the coordinates of a map, or round a rotated pole, to longitudes and latitudes.
Result<Sheet> PointFinder::on_earth(Sheet sheet) const {
  if (!u_.curved || sheet.columns < 2 || sheet.rows < 2) return sheet;
  const cf::Curved& curved = *u_.curved;
  const bool is_of_axes = sheet.source.arrays.empty();
  if (sheet.units.empty() && is_of_axes && !curved.pole.empty()) unrotate(sheet, curved.pole);
  if (sheet.units.empty() || request_.ignore_projection ||
      (curved.mapping.empty() && curved.projection.empty()))
    return sheet;
  const auto metres = cf::conversion(sheet.units, "m");
  if (!is_of_axes || curved.projection.empty() || !metres ||
      (curved.is_map && cf::conversion(v_.axes[1].units, u_.axes[0].units) != 1))
    return u_.refuse(
        R"(it is on a map, but has no two axes in one unit with a whole projection; name its longitudes )"
        R"(and latitudes in [field] coordinates, or set [field] projection = "ignore" to take it as flat)");
  Result<std::vector<field::Vec>> map = tabulate_map(curved.projection, sheet.source.axes, *metres);
  if (!map)
    return u_.refuse(
        fmt::format(R"(its projection "{:.200}" {}; give a PROJ string in [field] projection, or name )"
                    "its longitudes and latitudes in [field] coordinates",
                    curved.projection, map.error().message));
  sheet.source.map = std::move(*map);
  unproject(sheet);
  sheet.origin += fmt::format(", on the map \"{:.200}\"", curved.projection);
  return sheet;
}

Result<Sheet> PointFinder::read_sgrid_corners() const {
  const auto& [nodes, centres, padding] = *u_.curved->sgrid;
  const bool has_nodes = !nodes.empty() && (files_.has(nodes[0]) || centres.empty());
  if (!has_nodes && (centres.empty() || sgrid_shifts() != std::array{1, 1}))
    return u_.refuse(
        "its SGRID topology does not say where the nodes are; name them in [field] coordinates, and "
        "their file in [field] mesh");
  const std::vector<std::string>& names = has_nodes ? nodes : centres;
  return files_.read(names[0], names[1])
      .and_then([&](Sheet sheet) { return on_earth(std::move(sheet)); })
      .map([&](Sheet sheet) { return has_nodes ? std::move(sheet) : corners_between(std::move(sheet)); });
}

Result<Sheet> PointFinder::read_corners(Staggering staggering) const {
  if (!request_.coordinates.empty()) return files_.read(request_.coordinates[0], request_.coordinates[1]);
  if (staggering == Staggering::roms && !(is_on_axes() && u_.curved && !files_.has("lon_rho")))
    return read_roms_corners();
  if (staggering == Staggering::sgrid) return read_sgrid_corners();
  if (is_on_axes()) {
    // MOM labels its tripolar grid with longitudes and latitudes that are true only in the south.
    if (u_.axes[0].name == "xq" && cf::has_any_of(u_.axes[0].units, {"deg"}) && !request_.ignore_projection)
      return u_.refuse(
          R"("xq" may be nominal; name the true corners in [field] coordinates, such as )"
          R"(["geolon_c", "geolat_c"], and their file in [field] mesh, or if the axes are true, set )"
          R"([field] projection = "ignore")");
    return on_earth(sheet_of_axes(u_.axes[0], v_.axes[1]));
  }
  if (staggering != Staggering::nemo) return files_.read("XG", "YG");
  // Files made for other tracers often borrow NEMO's names for an A-grid.
  if (!files_.has("glamf") && !request_.staggering && u_.curved && v_.curved &&
      u_.curved->has_the_points_of(*v_.curved))
    return u_.refuse(fmt::format(
        R"(its grid needs "glamf"; name the file that has it in [field] mesh, or if it and "{}" are at the )"
        R"(same points, set [field] staggering = "none")",
        v_.name));
  return files_.read("glamf", "gphif");
}

// Files often lack the psi points, or have zeros for them.
Result<Sheet> PointFinder::read_roms_corners() const {
  if (sgrid_shifts() && !files_.has("lon_rho") && !files_.has("lon_psi") && !files_.has("x_rho"))
    return read_sgrid_corners();
  const bool is_flat = !files_.has("lon_psi") && !files_.has("lon_rho") && files_.has("x_rho");
  const std::string x = is_flat ? "x" : "lon", y = is_flat ? "y" : "lat";
  if (files_.has(x + "_psi")) {
    Result<Sheet> corners = files_.read(x + "_psi", y + "_psi");
    if (!corners || corners->distance(corners->points[0], corners->points[corners->points.size() / 2]) > 0)
      return corners;
  }
  return files_.read(x + "_rho", y + "_rho").map(corners_between);
}

}  // namespace tidewright::dataset
