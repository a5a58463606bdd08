#include "job/flux/cells.hpp"

#include <fmt/format.h>

#include <cmath>

#include "dataset/cf/means.hpp"
#include "field/maths.hpp"

namespace tidewright::job::flux {
namespace {

using namespace dataset::cf;
using dataset::Array;
namespace maths = field::maths;

constexpr double float_slack = 4e-5, double_slack = 1e-10;  // in degrees
constexpr double unevenness_max = 1.6;                      // between two spacings that follow each other

double slack_of(const std::vector<double>& degrees) {
  const auto is_float = [](double each) { return each == static_cast<float>(each); };
  return std::ranges::all_of(degrees, is_float) ? float_slack : double_slack;
}

// The only array that gives degrees along one of the variable's dimensions. Null if there is none.
const Array* coordinate_of(const Variable& variable, Role role) {
  for (const Array* each : variable.attached()) {
    const std::string units = variable.units_of(*each);
    if (each->dimensions.size() == 1 && spans(variable.array(), &each->dimensions[0]) &&
        variable.role_of(*each) == role &&
        !has_any_of(each->text("standard_name"), {"grid_", "projection"}) &&
        !is_any_of(each->name, {"rlon", "rlat"}) &&
        (units.empty() ? has_any_of(each->name, {role == x ? "lon" : "lat"}) : has_any_of(units, {"deg"})))
      return each;
  }
  return nullptr;
}

// Longitudes are turned so that they rise from the widest gap between them.
void put_in_order(std::vector<Cell>& cells, Role role) {
  const auto turn = [](Cell& cell, double turns) {
    for (double& edge : cell.degrees) edge += 360 * turns;
  };
  const auto low = [](const Cell& cell) { return cell.degrees[0]; };
  if (role == x)
    for (Cell& cell : cells) turn(cell, -std::floor((low(cell) + 180) / 360));
  std::ranges::stable_sort(cells, {}, low);
  if (role == y) return;
  std::size_t first = 0;
  double widest = 1.01 * (low(cells.front()) + 360 - low(cells.back()));
  for (std::size_t i = 1; i < cells.size(); ++i)
    if (const double gap = low(cells[i]) - low(cells[i - 1]); gap > widest) first = i, widest = 1.01 * gap;
  for (std::size_t i = 0; i < first; ++i) turn(cells[i], 1);
  std::ranges::rotate(cells, cells.begin() + static_cast<std::ptrdiff_t>(first));
}

// Each cell is only its centre so far. Returns why they cannot be widened, if so.
const char* widen(std::vector<Cell>& cells, Role role, double slack) {
  if (cells.size() < 2) return "has a single value";
  std::vector<double> steps;
  for (std::size_t i = 1; i < cells.size(); ++i)
    steps.push_back(cells[i].degrees[0] - cells[i - 1].degrees[0]);
  const auto is_uneven = [](double a, double b) {
    return !(std::max(a, b) < unevenness_max * std::min(a, b));
  };
  if (!(steps[0] > 0) || std::ranges::adjacent_find(steps, is_uneven) != steps.end())
    return "has a gap or a repeated value";
  const double south = cells.front().degrees[0] + 90, north = 90 - cells.back().degrees[0];
  if (role == y && std::min(south, north) <= slack &&
      std::abs(std::max(south, north) - steps[0]) <= 2 * slack)
    return "reaches one pole and stops a cell short of the other, as the corners of cells do";
  for (std::size_t i = 0; i < cells.size(); ++i) {
    cells[i].degrees[0] -= steps[std::max<std::size_t>(i, 1) - 1] / 2;
    cells[i].degrees[1] += steps[std::min(i, steps.size() - 1)] / 2;
  }
  return nullptr;
}

// Files round their coordinates, often to floats. An even axis gets its exact edges back.
void undo_rounding(std::vector<Cell>& cells, double slack) {
  const auto in_whole_seconds = [&](double degrees) {
    const double whole = std::round(degrees * 3600) / 3600;
    return std::abs(whole - degrees) <= slack ? whole : degrees;
  };
  const double first = in_whole_seconds(cells.front().degrees[0]),
               last = in_whole_seconds(cells.back().degrees[1]);
  const auto edge = [&](std::size_t i) {
    return in_whole_seconds(first +
                            (last - first) * static_cast<double>(i) / static_cast<double>(cells.size()));
  };
  for (std::size_t i = 0; i < cells.size(); ++i)
    if (std::abs(cells[i].degrees[0] - edge(i)) + std::abs(cells[i].degrees[1] - edge(i + 1)) > 4 * slack)
      return;
  for (std::size_t i = 0; i < cells.size(); ++i) cells[i].degrees = {edge(i), edge(i + 1)};
}

Result<std::vector<Cell>> whole_cells(const Variable& variable, const Array& coordinate, Role role) {
  const auto refuse = [&](std::string_view why) {
    return variable.refuse(fmt::format(R"(its coordinate "{}" {})", coordinate.name, why));
  };
  const Result<std::vector<double>> centres = variable.values_of(coordinate);
  TW_TRY(centres);
  const double most = role == x ? 720 : 90 + float_slack;
  if (centres->empty() || std::ranges::any_of(*centres, [&](double each) { return std::abs(each) > most; }))
    return refuse("is empty, or is not in degrees; correct it");
  double slack = slack_of(*centres);
  std::vector<Cell> cells;
  for (const double centre : *centres) cells.push_back({cells.size(), {centre, centre}});
  // A global map may end with a copy of its first column.
  if (role == x && std::abs(std::abs(centres->back() - centres->front()) - 360) <= slack) cells.pop_back();

  const Array* bounds = bounds_of(variable, coordinate);
  if (bounds) {
    const Result<std::vector<double>> pairs = pairs_in(variable, *bounds, &coordinate.dimensions[0]);
    TW_TRY(pairs);
    if (pairs->empty())
      return refuse("has bounds that do not give each cell two edges; correct or remove them");
    slack = slack_of(*pairs);
    for (Cell& cell : cells) {
      const double centre = cell.degrees[0];
      for (const int end : {0, 1}) {
        const double edge = (*pairs)[2 * cell.index + end];
        cell.degrees[end] = role == x ? edge - 360 * std::nearbyint((edge - centre) / 360) : edge;
      }
      std::ranges::sort(cell.degrees);
      if (centre < cell.degrees[0] - float_slack || centre > cell.degrees[1] + float_slack)
        return refuse(fmt::format("is {} outside its own bounds; correct or remove them", centre));
    }
  }
  put_in_order(cells, role);
  if (const char* why = bounds ? nullptr : widen(cells, role, slack))
    return refuse(fmt::format("{}, so the cells' edges are not known; give it bounds", why));
  undo_rounding(cells, slack);
  // Bounds that were thinned or averaged with the map leave gaps, which would hold a part of its mass.
  const auto are_apart = [](const Cell& a, const Cell& b) {
    return std::abs(a.degrees[1] - b.degrees[0]) > 4 * float_slack;
  };
  if (std::ranges::adjacent_find(cells, are_apart) != cells.end() ||
      cells.back().degrees[1] - cells.front().degrees[0] > 360 + 4 * float_slack)
    return refuse(
        "has cells that overlap or leave gaps; remove those that are repeated, or correct or remove its "
        "bounds");
  for (Cell& cell : cells)
    for (double& edge : cell.degrees) edge = role == y ? std::clamp(edge, -90.0, 90.0) : edge;
  return cells;
}

}  // namespace

double size_of(Span degrees, Role role) {
  const double half = (degrees[1] - degrees[0]) / 2 * maths::degree;
  return role == x ? 2 * half
                   : 2 * maths::sin(half) * maths::cos((degrees[0] + degrees[1]) / 2 * maths::degree);
}

Result<Axis> read_axis(const Variable& variable, Role role, Span region) {
  const Array* coordinate = coordinate_of(variable, role);
  if (!coordinate) {
    return variable.refuse(fmt::format(
        "none of its dimensions has a coordinate of {} in degrees; regrid it to longitudes and latitudes, as "
        "`cdo remapcon` does",
        role == x ? "longitudes" : "latitudes"));
  }
  const Result<std::vector<Cell>> cells = whole_cells(variable, *coordinate, role);
  TW_TRY(cells);
  const auto& dimensions = variable.array().dimensions;
  Axis axis{static_cast<std::size_t>(
      std::ranges::find(dimensions, coordinate->dimensions[0].name, &dataset::Dimension::name) -
      dimensions.begin())};
  if (role == x) region[1] = std::min(region[1], region[0] + 360);
  for (const Cell& cell : *cells) {
    const double whole = size_of(cell.degrees, role);
    double kept = 0;
    for (int turns = role == x ? -3 : 0; turns <= (role == x ? 3 : 0); ++turns) {
      Span part;
      for (const int end : {0, 1}) {
        // Rounded to 1e-9 seconds of arc, an edge is the same from whichever turn it comes.
        const double edge = std::round((cell.degrees[end] + 360 * turns) * 3.6e12) / 3.6e12;
        part[end] = std::clamp(edge, region[0], region[1]);
      }
      if (!(part[0] < part[1])) continue;
      const double size = size_of(part, role);
      const bool is_whole = part[1] - part[0] > (1 - 1e-10) * (cell.degrees[1] - cell.degrees[0]);
      kept += axis.cells.emplace_back(Cell{cell.index, part, size, is_whole ? 1 : size / whole}).share;
    }
    axis.is_cut |= whole > 0 && kept < 1 - 1e-6;
  }
  std::ranges::stable_sort(axis.cells, {}, [](const Cell& cell) { return cell.degrees[0]; });
  return axis;
}

}  // namespace tidewright::job::flux
