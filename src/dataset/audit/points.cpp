#include "dataset/audit/points.hpp"

#include <fmt/format.h>

#include <map>

#include "field/grids/locator.hpp"
#include "field/maths.hpp"

namespace tidewright::dataset {
namespace {

using field::maths::degree;

// Where one or two wide cells interrupt an even spacing. A grid that is stretched or nested has no such
// place, and one that is uneven throughout has no spacing to interrupt.
std::vector<std::size_t> find_holes(const std::vector<double>& widths) {
  constexpr double smooth = 0.25, even = 0.03;
  constexpr std::ptrdiff_t reach = 4;
  const auto width = [&](std::ptrdiff_t i) { return i < 0 || i >= std::ssize(widths) ? NAN : widths[i]; };
  const auto are_alike = [&](std::ptrdiff_t a, std::ptrdiff_t b, double slack) {
    return std::abs(width(a) - width(b)) < slack * width(a);
  };
  std::vector<std::size_t> jumps, isolated;
  std::vector<bool> is_wide(widths.size());
  for (std::ptrdiff_t first = 1; first < std::ssize(widths); ++first)
    for (const std::ptrdiff_t last : {first, first + 1}) {
      const double wide = 1.8 * std::max(width(first - 1), width(last + 1));
      if (!(width(first) > wide && width(last) > wide && are_alike(first - 1, last + 1, smooth))) continue;
      std::ptrdiff_t evens = 0;
      for (std::ptrdiff_t n = 1; n < reach; ++n)
        evens += (are_alike(first - n, first - n - 1, smooth) && are_alike(last + n, last + n + 1, smooth))
                     ? 1
                     : 0;
      if (!are_alike(first - 1, first - 2, even) && !are_alike(last + 1, last + 2, even)) continue;
      jumps.push_back(first);
      if (evens == reach - 1) isolated.push_back(first);
      is_wide[first] = is_wide[last] = true;
    }
  std::size_t smooths = 0, roughs = 0;  // of the other pairs of neighbours
  for (std::ptrdiff_t i = 1; i < std::ssize(widths); ++i)
    if (!is_wide[i - 1] && !is_wide[i] && width(i - 1) > 0 && width(i) > 0)
      ++(are_alike(i - 1, i, smooth) ? smooths : roughs);
  return smooths >= 4 * roughs ? jumps : isolated;
}

tl::unexpected<Error> refuse_hole(const cf::Survey& wind, int axis, const std::string& where) {
  return wind.refuse(fmt::format(
      R"(its even grid jumps {} along "{}", as when `where(drop=True)` leaves out land; keep those {} as missing values, )"
      "or to interpolate across the jump, set [field] uneven_axes = true",
      where, wind.dimension_names[axis], axis == 0 ? "columns" : "rows"));
}

field::MeshPoint midway(const Sheet& sheet, const field::MeshPoint& a, const field::MeshPoint& b) {
  return {a.x + (sheet.units.empty() ? std::remainder(b.x - a.x, 360) : b.x - a.x) / 2, (a.y + b.y) / 2};
}

// A model may widen a few cells at a strait, but not most of a column.
std::vector<PointDoubt> doubt_holes(const Points& points) {
  std::vector<PointDoubt> doubts;
  constexpr std::size_t lines = 5;
  const Sheet& sheet = points.sheet;
  for (int a = 0; a < 2 && !points.request.uneven_axes; ++a) {
    const std::size_t length = a == 0 ? sheet.columns : sheet.rows,
                      across = a == 0 ? sheet.rows : sheet.columns;
    std::map<std::size_t, std::size_t> votes;
    for (std::size_t n = 0; n < lines; ++n) {
      const std::size_t line = (2 * n + 1) * (across - 1) / (2 * lines);
      const auto at = [&](std::size_t i, std::size_t beside = 0) {
        return a == 0 ? sheet.at(i, line + beside) : sheet.at(line + beside, i);
      };
      std::vector<double> widths;
      for (std::size_t i = 0; i + 1 < length; ++i) widths.push_back(sheet.distance(at(i), at(i + 1)));
      for (const std::size_t hole : find_holes(widths)) {
        if (2 * ++votes[hole] <= lines) continue;
        const field::MeshPoint from = midway(sheet, at(hole), at(hole, 1)),
                               to = midway(sheet, at(hole + 1), at(hole + 1, 1)),
                               middle = midway(sheet, from, to);
        doubts.push_back({refuse_hole(points.wind, a, fmt::format("after index {}", hole)).value(),
                          std::array{midway(sheet, from, middle), midway(sheet, middle, to)}});
      }
    }
  }
  return doubts;
}

// On WRF's Lambert and polar maps, x is turned from east by no more than the longitude differs from
// STAND_LON. On its Mercator map, x runs east everywhere.
Result<> check_wrfs_map(const Points& points) {
  if (points.request.format == field::Format::grib || points.runs_backward) return {};
  const Result<Array> file = points.files.header_of_wind();
  TW_TRY(file);
  const std::vector<double> map = file->numbers("MAP_PROJ"), meridian = file->numbers("STAND_LON");
  if (map.size() != 1 || meridian.size() != 1 || !(map[0] >= 1 && map[0] <= 3)) return {};
  const Sheet& sheet = points.sheet;
  const bool is_mercator = map[0] == 3;
  bool runs_west = false;
  for (std::size_t j = 0; j < sheet.rows; j += sheet.rows / 32 + 1)
    for (std::size_t i = 0; i + 1 < sheet.columns; i += sheet.columns / 32 + 1) {
      const double from = sheet.at(i, j).x, to = sheet.at(i + 1, j).x;
      if (!is_mercator && !(std::abs(std::remainder(from - meridian[0], 360)) < 80)) continue;
      if (std::remainder(to - from, 360) > 0) return {};
      runs_west |= std::remainder(to - from, 360) < 0;
    }
  if (!runs_west) return {};
  return points.wind.refuse(
      "MAP_PROJ and STAND_LON show that its columns are reversed; put the files' columns and rows back "
      "in the model's own order");
}

// Reversing both rows and columns mirrors nothing, but turns the winds round. Models write the angle from
// east to their x, or its cosine.
Result<> check_angle(const Points& points) {
  const Sheet& sheet = points.sheet;
  if (!points.are_winds_along || !sheet.units.empty()) return {};
  bool has_angle = false;
  for (const std::string name : {"COSALPHA", "AngleCS", "CS", "cos_rot", "angle", "ANGLE"}) {
    const std::optional<cf::Variable> witness = points.files.variable(name);
    if (!witness) continue;
    const Result<Plane> plane = points.files.read_plane(*witness);
    TW_TRY(plane);
    // It changes so slowly that centres will do for corners.
    const std::size_t columns = std::min(plane->columns, sheet.columns),
                      rows = std::min(plane->rows, sheet.rows);
    if (std::max(plane->columns, sheet.columns) > columns + 2 || std::max(plane->rows, sheet.rows) > rows + 2)
      continue;
    has_angle = true;
    const double to_radians = cf::has_any_of(witness->units_of(witness->array()), {"deg"}) ? degree : 1;
    std::int64_t balance = 0;  // below 0 only if four points in five are against it
    for (std::size_t j = 0; j < rows; j += rows / 32 + 1)
      for (std::size_t i = 0; i + 1 < columns; i += columns / 32 + 1) {
        const field::MeshPoint &from = sheet.at(i, j), &to = sheet.at(i + 1, j);
        const double ours =
            std::atan2(to.y - from.y, std::remainder(to.x - from.x, 360) * std::cos(from.y * degree));
        const double given = plane->values[j * plane->columns + i];
        const double agreement =
            cf::is_any_of(name, {"angle"}) ? std::cos(ours - given * to_radians) : std::cos(ours) * given;
        if (std::abs(agreement) > 0.05) balance += (agreement > 0) != points.runs_backward ? 4 : -1;
      }
    if (balance < 0)
      return points.wind.refuse(
          fmt::format("{} shows that its columns are reversed; put the files' columns and rows back in the "
                      "model's own order",
                      name));
  }
  return has_angle ? Result<>() : check_wrfs_map(points);
}

}  // namespace

std::vector<PointDoubt> audit_points(const Points& points) {
  std::vector<PointDoubt> doubts = doubt_holes(points);
  if (const Result<> angle = check_angle(points); !angle) doubts.push_back({angle.error()});
  return doubts;
}

Result<> refuse_any(const std::vector<PointDoubt>& doubts, const field::Description& field) {
  const auto share_a_cell = [&](const std::array<field::MeshPoint, 2>& two) {
    const field::Locator& mesh = field::Locator::of(field);
    const field::Location a = mesh.locate(two[0].x, two[0].y), b = mesh.locate(two[1].x, two[1].y);
    return a.is_inside && b.is_inside && a.i == b.i && a.j == b.j;
  };
  for (const PointDoubt& doubt : doubts)
    if (!doubt.in_cell || share_a_cell(*doubt.in_cell)) return tl::unexpected(doubt.refusal);
  return {};
}

Result<> audit_axes(const Request& request, const cf::Survey& wind, const field::Description& field) {
  for (int a = 0; a < 2 && !request.uneven_axes; ++a) {
    const std::vector<double>& axis = field.axes[a].points;
    std::vector<double> widths;
    for (std::size_t i = 0; i + 1 < axis.size(); ++i) widths.push_back(axis[i + 1] - axis[i]);
    if (const std::vector<std::size_t> holes = find_holes(widths); !holes.empty())
      return refuse_hole(wind, a, fmt::format("from {:.7g} to {:.7g}", axis[holes[0]], axis[holes[0] + 1]));
  }
  return {};
}

}  // namespace tidewright::dataset
