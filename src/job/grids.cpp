#include "job/grids.hpp"

#include <fmt/format.h>

#include <cmath>

#include "dataset/cf/units.hpp"
#include "job/atmosphere.hpp"
#include "job/grid_reach.hpp"
#include "job/same_units.hpp"
#include "job/samples/sample_keys.hpp"
#include "job/times.hpp"

namespace tidewright::job {
namespace {

constexpr double cells_max = 1 << 26;  // of one member, time bin and class
constexpr double cells_in_all_max = 0x1p48;
constexpr double terms_max = 0x1p39;  // of a sums::Sum

bool is_plain_name(const std::string& name) {
  constexpr std::array taken = {"member", "time", "class", "z", "y", "x", "bounds"};
  const auto is_plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_'; };
  return std::ranges::all_of(name, is_plain) && std::isalpha(static_cast<unsigned char>(name[0])) != 0 &&
         name.size() <= 64 && std::ranges::count(taken, name) == 0 && !name.ends_with("_bounds");
}

std::vector<double> even_edges(const Section& section, std::string_view key) {
  const char* advice = "must be [from, to, cells], with from below to, such as [-180, 180, 360]";
  const std::vector<double> given = section.numbers(key, "[-180, 180, 360]");
  if (given.size() != 3 || given[2] < 1 || given[2] != std::floor(given[2])) section.refuse(key, advice);
  if (given[2] > axis_cells_max)
    section.refuse(key, fmt::format("has over {} cells; use fewer", axis_cells_max));
  std::vector<double> edges = Grid::even_edges(given[0], given[1], given[2]);
  if (!std::isfinite(given[1] - given[0]) ||
      std::ranges::adjacent_find(edges, std::greater_equal()) != edges.end())
    section.refuse(key, advice);
  return edges;
}

void read_edges(const Section& section, const field::Description& field, Grid& grid) {
  grid.edges[0] = even_edges(section, "x");
  grid.edges[1] = even_edges(section, "y");
  if (field.radius > 0) {
    const double west = grid.edges[0].front(), east = grid.edges[0].back();
    if (east - west > 360 || west < -360 || east > 720)
      section.refuse("x", "goes round the globe more than once; shorten it");
    if (grid.edges[1].front() < -90 || grid.edges[1].back() > 90)
      section.refuse("y", "goes beyond a pole; keep it within [-90, 90]");
  }
  if (!section.has("z")) return;
  const std::vector<double>& z = grid.edges[2] = section.numbers("z", "[100, 500, 850, 1000]");
  if (z.size() < 2 || z.size() > axis_cells_max ||
      std::ranges::adjacent_find(z, std::greater_equal()) != z.end())
    section.refuse("z",
                   "must list the layers' edges from the lowest number up, such as [100, 500, 850, 1000]");
}

void read_weight(const Section& section, const Physics& physics, Grid& grid) {
  using enum Grid::WeightKind;
  if (section.has("weight")) grid.weight = section.text("weight", "\"mass\"");
  if (!section.has("weight_is")) return;
  if (!section.has("weight") && !may_decay(physics))
    section.refuse("weight_is", "has no use without a weight; remove it");
  const std::string kind = section.text("weight_is", "\"factor\"");
  if (kind != "factor" && kind != "amount") section.refuse("weight_is", R"(must be "factor" or "amount")");
  grid.weight_is = kind == "factor" ? factor : amount;
}

// With the evidence for it.
std::pair<Grid::WeightKind, const char*> meaning_of_weight(const Grid& grid, const Physics& physics,
                                                           bool has_releases) {
  using enum Grid::WeightKind;
  if (grid.weight.empty()) return {factor, "default"};
  if (grid.weight_is != unstated) return {grid.weight_is, "[[grid]] weight_is"};
  if (grid.weight == "mass" && has_releases) return {amount, "the [[release]] tables, which give it"};
  if (grid.weight == "mass" && physics.builtin == "atmosphere")
    return {amount, R"(the physics "atmosphere")"};
  return {unstated, "[[grid]] weight"};
}

Grid grid_in(const Section& section, const Job& job) {
  section.allow_only(
      {"name", "x", "y", "z", "every", "weight", "weight_is", "vertical", "class", "classes", "class_is"});
  Grid grid{.name = section.text("name", "\"residence\""), .every = job.timeline.steps};
  check_name(section, grid, job);
  read_edges(section, job.field, grid);
  if (section.has("every")) grid.every = std::min(steps_in(section, "every", job), job.timeline.steps);
  read_weight(section, job.physics, grid);
  if (section.has("vertical")) grid.vertical = section.text("vertical", "\"height\"");
  if (section.has("vertical") && !section.has("z"))
    section.refuse("vertical", "has no use without z; give the layers' edges");
  read_classes(section, job, grid);
  if (section.has("class_is")) {
    if (!section.has("class")) section.refuse("class_is", "has no use without a class; remove it");
    const std::string kind = section.text("class_is", "\"receptor\"");
    if (kind != "receptor" && kind != "part") section.refuse("class_is", R"(must be "receptor" or "part")");
    grid.class_is = kind == "part" ? Grid::ClassKind::part : Grid::ClassKind::receptor;
  }

  const double cells = static_cast<double>(grid.layer_cells() * grid.cells(2));
  if (cells > cells_max)
    section.refuse(
        "x",
        fmt::format(
            "the grid is too large: {:.3g} cells for each member, time and class, and {:.3g} is the most; "
            "use fewer, or several grids",
            cells, cells_max));
  if (cells * grid.classes * job.field.members * divide_up(job.timeline.steps, grid.every) > cells_in_all_max)
    section.refuse("every", "the grid is too large, with so many times; make it longer");
  if (static_cast<double>(job.seeding.count) * grid.every > terms_max)
    section.refuse("every", "a cell could get so many steps that its sum would overflow; make it shorter");
  return grid;
}

Result<> complete(Grid& grid, const Job& job) {
  const std::vector<Column>& columns = job.physics.columns;
  const auto column = [&](const std::string& name) {
    return std::ranges::find(columns, name, &Column::name);
  };
  const field::Vertical& vertical = job.field.vertical;
  const bool is_our_height = grid.vertical == "height" && column(grid.vertical) == columns.end();
  if (is_our_height && !vertical.has_ground()) {
    return bad_input(
        fmt::format("grid.vertical: the grid \"{}\" is by height, but the field has no ground; name it "
                    "in {}",
                    grid.name, vertical.key_of_ground()));
  }
  for (const auto& [key, name] : {std::pair{"weight", grid.weight},
                                  {"class", grid.class_column},
                                  {"vertical", is_our_height ? "" : grid.vertical}}) {
    if (name.empty() || column(name) != columns.end()) continue;
    std::vector<std::string> names;
    for (const Column& recorded : columns) names.push_back(recorded.name);
    return bad_input(
        fmt::format("grid.{}: the physics records no \"{}\" for the grid \"{}\"; record it, or use one of {}",
                    key, name, grid.name, fmt::join(names, ", ")));
  }
  grid.vertical_units = is_our_height ? "m" : grid.vertical.empty() ? "" : column(grid.vertical)->units;
  if (grid.vertical_units.empty() && (grid.vertical.empty() || grid.vertical == "z"))
    grid.vertical_units = job.field.axes[2].units;
  if (grid.vertical == "height" && grid.vertical_units.empty()) grid.vertical_units = std::string("m");
  TW_TRY(check_reach(job, grid));
  if (is_within_the_mesh(job.field, grid)) grid.is_within_the_mesh = true;
  if (!vertical.has_air() || grid.edges[2].empty()) return {};
  if (metres_in(grid.vertical_units) > 0) grid.air_sum = Grid::AirSum::over_density;
  if (pascals_in(grid.vertical_units) > 0 && vertical.temperature) grid.air_sum = Grid::AirSum::times_density;
  return {};
}

}  // namespace

void check_name(const Section& section, const Grid& grid, const Job& job) {
  if (!is_plain_name(grid.name))
    section.refuse("name", "becomes a variable's; use letters, digits and _, and not a coordinate's name");
  if (std::ranges::count(job.grids, grid.name, &Grid::name) > 0)
    section.refuse("name", "is another grid's too; change one");
}

void read_classes(const Section& section, const Job& job, Grid& grid) {
  if (!section.has("class") && !section.has("classes")) return;
  grid.class_column = section.text("class", "\"source\"");
  const std::size_t sources = grid.class_column == "source" ? job.seeding.sources().size() : 0;
  grid.classes = sources > 0 && !section.has("classes") ? sources : section.whole("classes", 1, 1 << 20);
  if (has_sources_as_classes(job, grid) && grid.classes < sources)
    section.refuse("classes", fmt::format("the job has {} sources; leave it out", sources));
}

bool has_sources_as_classes(const Job& job, const Grid& grid) {
  return job.physics.builtin == "atmosphere" && grid.class_column == "source" &&
         !job.seeding.sources().empty();
}

void read_grids(const Section& root, Job& job) {
  const std::vector<Section> sections = root.sections("grid");
  if (sections.size() > grids_max) root.refuse("grid", fmt::format("a job may have {} at most", grids_max));
  for (const Section& section : sections) job.grids.push_back(grid_in(section, job));
}

Result<> complete_grids(Job& job) {
  for (Grid& grid : job.grids) TW_TRY(grid.samples ? check_sampled_columns(job, grid) : complete(grid, job));
  return {};
}

std::string weight_units(const Job& job, const Grid& grid) {
  const auto column = std::ranges::find(job.physics.columns, grid.weight, &Column::name);
  return column == job.physics.columns.end() ? "" : column->units;
}

bool decays(const Physics& physics) {
  const auto found = physics.parameters.find("half_life_days");
  const double* days = found == physics.parameters.end() ? nullptr : std::get_if<double>(&found->second);
  return (days && *days > 0) || deposits(physics);
}

bool may_decay(const Physics& physics) { return physics.builtin.empty() || decays(physics); }

std::string_view how_to_get_an_inert_footprint(const Physics& physics) {
  return deposits(physics)
             ? "For an inert gas, trace it without settling and deposition"
             : R"(For a gas that does not decay, add weight_is = "factor" in its place, or --weight-is factor)";
}

void warn_of_unseen_decay(const Job& job) {
  for (const Grid& grid : job.grids) {
    if (job.timeline.dt > 0 || !decays(job.physics) || !grid.weight.empty() || grid.edges[2].empty() ||
        (grid.weight_is == Grid::WeightKind::factor && !settles(job.physics)))
      continue;
    fmt::print(stderr,
               "tidewright: warning: the grid \"{}\" counts particles, so it does not see half_life_days or "
               "deposition. For a footprint, add weight = \"mass\". {}\n",
               grid.name, how_to_get_an_inert_footprint(job.physics));
  }
}

Grid::WeightKind kind_of_weight(const Job& job, const Grid& grid) {
  return meaning_of_weight(grid, job.physics, !job.seeding.releases.empty()).first;
}

field::Decisions decisions_on_weights(const Section& root, const Physics& physics) {
  using enum Grid::WeightKind;
  field::Decisions decisions;
  for (const Section& section : root.sections("grid")) {
    Grid grid{.name = section.text("name", "\"residence\"")};
    read_weight(section, physics, grid);
    const auto [kind, evidence] = meaning_of_weight(grid, physics, !root.sections("release").empty());
    const char* what = kind == factor   ? "a factor"
                       : kind == amount ? "an amount"
                                        : "which gives no footprint without weight_is";
    decisions.push_back(
        {fmt::format("weight of the grid \"{}\"", grid.name),
         grid.weight.empty() ? "1 for each particle" : fmt::format("{}, {}", grid.weight, what), evidence});
  }
  return decisions;
}

Result<std::uint32_t> grid_named(const Job& job, std::string_view name) {
  const auto found = std::ranges::find(job.grids, name, &Grid::name);
  if (found != job.grids.end()) return found - job.grids.begin();
  if (job.grids.empty())
    return bad_input(
        fmt::format("--grid {}: the job has no grids; add a [[grid]] or a [[sample]] to its file", name));
  std::vector<std::string> names;
  for (const Grid& grid : job.grids) names.push_back(grid.name);
  return bad_input(
      fmt::format("--grid {}: the job has no such grid; use one of {}", name, fmt::join(names, ", ")));
}

double pascals_in(std::string_view units) {
  return dataset::cf::conversion(std::string(units), "Pa").value_or(0);
}
double metres_in(std::string_view units) {
  return dataset::cf::conversion(std::string(units), "m").value_or(0);
}

bool has_units_of_axis(const Column& column, const field::Description& field, int axis) {
  const std::string& stated = field.axes[axis].units;
  const std::string units = axis < 2 && field.radius > 0 ? "degrees" : stated.empty() ? "1" : stated;
  return column.units.empty() || are_units_of_axis(column.units, units);
}

}  // namespace tidewright::job
