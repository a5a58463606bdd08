#include "dataset/cf/grid.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cmath>
#include <cstring>

#include "dataset/cf/datum.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

constexpr double turn = 360;
constexpr double cell_slack = 0.01;  // coordinates are often floats, or rounded to a few digits

bool in_degrees(const Coordinate& coordinate) { return boost::istarts_with(coordinate.units, "deg"); }

// Carries longitudes on across a jump such as 179, -180, and drops columns that repeat the first ones.
// They are dropped from the end, so the others keep their indices in the file.
void unwrap(std::vector<double>& points) {
  int rising = 0;
  for (std::size_t i = 1; i < points.size(); ++i) rising += points[i] > points[i - 1] ? 1 : -1;
  const double sign = rising >= 0 ? 1 : -1;
  double shift = 0;
  for (std::size_t i = 1; i < points.size(); ++i) {
    if (sign * (points[i] + shift - points[i - 1]) < -turn / 2) shift += sign * turn;
    points[i] += shift;
  }
  const double slack = cell_slack * std::abs(points[1] - points[0]);
  while (points.size() > 2 && std::abs(points.back() - points.front()) > turn - slack) points.pop_back();
}

bool goes_round(const std::vector<double>& ascending) {
  double widest = 0;
  for (std::size_t i = 1; i < ascending.size(); ++i)
    widest = std::max(widest, ascending[i] - ascending[i - 1]);
  const double gap = ascending.front() + turn - ascending.back();
  // A rounded spacing, such as 1.406 for 1.40625, leaves all of its error in the last cell. But if the
  // spacing divides the circle, a gap of two cells is a column left out.
  const double spacing = (ascending.back() - ascending.front()) / static_cast<double>(ascending.size() - 1);
  const bool divides = std::abs(std::remainder(turn, spacing)) < cell_slack * spacing;
  const double slack = std::min(cell_slack * turn, divides ? widest / 2 : turn);
  return gap > 0 && gap <= widest + slack;
}

// A region that spans the seam, cut from a global grid, often keeps that grid's order: 0 to 10, then 350 to
// 360. Taken as uneven points, it would be interpolated across the rest of the globe.
std::optional<std::size_t> find_gap(const std::vector<double>& ascending, bool is_latitude) {
  constexpr double degrees_min = 20, cells_min = 10, near_pole = 89.999;
  const std::ptrdiff_t cells = std::ssize(ascending) - 1;
  const auto width = [&](std::ptrdiff_t i) {
    return i < 0 || i >= cells ? NAN : ascending[i + 1] - ascending[i];
  };
  for (std::ptrdiff_t i = 0; i < cells; ++i) {
    if (width(i) < degrees_min) continue;
    const auto is_fine = [&](std::ptrdiff_t other) { return cells_min * width(other) <= width(i); };
    // Poles may have been added to a grid. The cell at one is a gap only if it dwarfs all the others.
    if (is_latitude && (ascending[i] < -near_pole || ascending[i + 1] > near_pole)) {
      std::ptrdiff_t fine = 0;
      for (std::ptrdiff_t other = 0; other < cells; ++other) fine += is_fine(other) ? 1 : 0;
      if (fine + 1 < cells) continue;
    }
    // A lone point may lie beyond a gap. More wide cells than that are a coarse part of the grid.
    for (const int way : {-1, 1})
      if (is_fine(i - way) && (std::isnan(width(i + way)) || is_fine(i + way) || is_fine(i + 2L * way)))
        return i;
  }
  return std::nullopt;
}

// Levels can agree over the standard surface pressure, and over no other.
bool same_coefficients(const Survey& a, const Survey& b) {
  return !a.hybrid || std::ranges::equal(a.hybrid->b, b.hybrid->b,
                                         [](double p, double q) { return std::abs(p - q) < 1e-6; });
}

bool same_level(const Coordinate& a, Coordinate b) {
  b.points[0] *= conversion(b.units, a.units).value_or(NAN);
  return same_points(a, b);
}

// Shifted by half a cell, as velocities on the faces of cells are.
bool is_staggered(const std::vector<double>& a, const std::vector<double>& b) {
  if (a.size() < 2 || b.size() < 2 || std::abs(std::ssize(a) - std::ssize(b)) > 1) return false;
  const auto midway = [](double point, const std::vector<double>& of) {
    return std::abs(2 * point - of[0] - of[1]) <= 2 * cell_slack * std::abs(of[1] - of[0]);
  };
  return midway(a[0], b) || midway(b[0], a);
}

std::string summary(const Coordinate& coordinate) {
  if (coordinate.name.empty()) return "no levels";
  return fmt::format("{} values of \"{}\" from {} to {} {}", coordinate.points.size(), coordinate.name,
                     coordinate.points.front(), coordinate.points.back(), coordinate.units);
}

}  // namespace

bool same_points(const Coordinate& a, const Coordinate& b) {
  const std::size_t bytes = std::span(a.points).size_bytes();
  if (a.points.size() == b.points.size() && std::memcmp(a.points.data(), b.points.data(), bytes) == 0)
    return true;
  const double scale = std::max(std::abs(a.points.front()), std::abs(a.points.back()));
  constexpr double float_slack = 2.5e-7;  // one file may have floats where another has doubles
  return std::ranges::equal(a.points, b.points, [&](double p, double q) {
    // GRIB 1 says -5 where GRIB 2 says 355.
    return p == q || std::abs(in_degrees(a) ? std::remainder(p - q, turn) : p - q) <= float_slack * scale;
  });
}

Result<> describe_grid(const Survey& first, double radius, field::Description& field) {
  const bool sphere = in_degrees(first.axes[0]);
  if (sphere != in_degrees(first.axes[1]))
    return first.refuse(
        fmt::format("only one of \"{}\" and \"{}\" is in degrees; correct them under [field.units]",
                    first.axes[0].name, first.axes[1].name));
  for (int a = 0; a < 3; ++a) {
    const Coordinate& coordinate = first.axes[a];
    field::Axis axis{.points = coordinate.points, .units = coordinate.units};
    if (axis.points.size() < (a < 2 ? 2u : 1u))
      return first.refuse(fmt::format("\"{}\" has too few values; supply a larger grid", coordinate.name));
    if (sphere && a == 0) unwrap(axis.points);
    axis.reversed = axis.points.front() > axis.points.back();
    if (axis.reversed) std::ranges::reverse(axis.points);
    if (std::ranges::adjacent_find(axis.points, std::greater_equal{}) != axis.points.end())
      return first.refuse(
          fmt::format("\"{}\" neither rises nor falls throughout; sort the file along it", coordinate.name));
    if (const auto gap = sphere && a < 2 ? find_gap(axis.points, a == 1) : std::nullopt)
      return first.refuse(fmt::format(
          "\"{}\" has a gap from {} to {}; if it is one region, roll it so that the gap is at its ends",
          coordinate.name, axis.points[*gap], axis.points[*gap + 1]));
    if (sphere && a == 0 && goes_round(axis.points)) axis.period = turn;
    if (sphere && a == 1) {
      constexpr double pole = 90, rounding = 1e-4, beyond_max = 3;
      // A B-grid's outermost row of velocities may lie half a cell beyond a pole. It is only a cell's far
      // side.
      for (const auto& [end, next] :
           {std::pair{axis.points.front(), axis.points[1]}, {axis.points.back(), axis.points.end()[-2]}})
        if (std::abs(end) > pole + rounding && (std::abs(next) >= pole || std::abs(end) - pole > beyond_max))
          return first.refuse(fmt::format("\"{}\" goes beyond a pole; correct its values", coordinate.name));
      for (double* end : {&axis.points.front(), &axis.points.back()})
        if (std::abs(*end) >= pole - rounding && std::abs(*end) <= pole + rounding)
          *end = std::copysign(pole, *end);
    }
    if (sphere && a < 2) axis.units = a == 0 ? "degrees_east" : "degrees_north";
    field.axes[a] = std::move(axis);
  }
  field.rings = first.rings;
  field.radius = sphere ? radius : 0;
  field.z_positive = first.axes[2].positive;
  field.vertical.datum_of_labels = first.axes[2].datum;
  return {};
}

Result<> check_same_grid(const Survey& first, const Survey& other, bool is_scalar) {
  if (first.name == other.name) TW_TRY(check_same_direction(first, other));
  if (first.rings != other.rings) {
    const auto name_of = [](const Survey& one) { return one.rings ? one.rings->name() : "not one of rings"; };
    return other.refuse(fmt::format(
        "the grids disagree: its own is {}, but that of \"{}\" in {} is {}; regrid the files to one grid",
        name_of(other), first.name, first.path, name_of(first)));
  }
  if (first.name == other.name &&
      (first.needs_heights != other.needs_heights || first.on_faces_across != other.on_faces_across))
    return other.refuse(fmt::format(
        "it is on the model's own levels and points in only one of this file and {}; supply all in one way",
        first.path));
  if (!first.vertical_grid.empty() && !other.vertical_grid.empty() &&
      first.vertical_grid != other.vertical_grid)
    return other.refuse(
        fmt::format("the levels disagree: its uuidOfVGrid is not that of \"{}\" in {}; supply the winds and "
                    "the heights of one run",
                    first.name, first.path));
  if (first.curved.has_value() != other.curved.has_value() ||
      (first.curved && !first.curved->has_the_points_of(*other.curved)))
    return other.refuse(
        fmt::format("the grids disagree: its curvilinear grid or map projection is not that of \"{}\" in {}; "
                    "regrid the files to one grid",
                    first.name, first.path));
  for (int a = 0; a < 3; ++a) {
    const Coordinate &ours = first.axes[a], &theirs = other.axes[a];
    if (a == 2 && is_scalar && theirs.points.size() == 1) continue;
    const bool same_units =
        (in_degrees(ours) && in_degrees(theirs)) || conversion(theirs.units, ours.units) == 1;
    if (a == 2 && ours.positive != theirs.positive && !conversion(ours.units, "Pa") && same_units)
      return other.refuse(fmt::format("\"{}\" is positive {}, but {} in {}; correct its `positive`",
                                      theirs.name, theirs.positive, ours.positive, first.path));
    const bool datums_differ =
        ours.datum && theirs.datum && ours.datum != theirs.datum && ours.points.size() > 1;
    if (datums_differ && (ours.datum == field::Datum::either || theirs.datum == field::Datum::either))
      return other.refuse(fmt::format(R"("{}" is counted from {}, but from {} in {}; {})", theirs.name,
                                      name_of(*theirs.datum), name_of(*ours.datum), first.path,
                                      how_to_say_the_datum));
    if (datums_differ)
      return other.refuse(
          fmt::format("\"{}\" is counted from {}, but from {} in {}; supply both on the same levels, or "
                      "correct its standard_name",
                      theirs.name, name_of(*theirs.datum), name_of(*ours.datum), first.path));
    if (a == 2 && first.hybrid.has_value() != other.hybrid.has_value())
      return other.refuse(
          fmt::format("only one of it and \"{}\" in {} is on hybrid levels; supply both on the same levels",
                      first.name, first.path));
    if (same_units && same_points(ours, theirs) && (a < 2 || same_coefficients(first, other))) continue;
    const std::string both = fmt::format("it has {}, but \"{}\" in {} has {}", summary(theirs), first.name,
                                         first.path, summary(ours));
    if (other.name != first.name && is_staggered(ours.points, theirs.points))
      return other.refuse(
          fmt::format("it is on a staggered grid that is not a C-grid with ascending axes: {}; interpolate "
                      "them to the same points",
                      both));
    if (a == 2 && other.name == first.name)
      return other.refuse(fmt::format("the levels disagree: {}; give each file all the levels", both));
    return other.refuse(fmt::format("the grids disagree: {}; regrid the files to one grid", both));
  }
  return is_scalar ? Result<>() : check_same_lone_level(first, other);
}

Result<> check_same_lone_level(const Survey& first, const Survey& other) {
  if (first.lone_level && other.lone_level && !same_level(*first.lone_level, *other.lone_level))
    return other.refuse(
        fmt::format("it is at {} {}, but \"{}\" in {} is at {} {}; join the levels in one file",
                    other.lone_level->points[0], other.lone_level->units, first.name, first.path,
                    first.lone_level->points[0], first.lone_level->units));
  return {};
}

Result<double> wind_to_grid_units(const Survey& wind, int axis, const field::Description& field) {
  const std::string target = field.radius > 0 && axis < 2 ? "m" : field.axes[axis].units;
  const std::optional<double> factor = conversion_to_rate(wind.units, target);
  if (!factor)
    return wind.refuse(fmt::format(
        "its units \"{}\" cannot be converted to \"{}\" a second, which \"{}\" needs; name another "
        "variable in [field] wind, or correct the units under [field.units]",
        wind.units, target, wind.axes[axis].name));
  return *factor;
}

}  // namespace tidewright::dataset::cf
