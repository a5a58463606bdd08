#include "job/grid_of_records.hpp"

#include <fmt/format.h>

#include "job/grids.hpp"
#include "job/toml_text.hpp"

namespace tidewright::job {

Result<Job> with_grid_of_records(Job job, const std::string& file, std::string_view name) {
  const auto refuse = [&](const std::string& why) { return bad_input(fmt::format("{}: {}", file, why)); };
  job.grids.clear();
  const Result<std::string> text = read_text(file);
  TW_TRY(text);
  try {
    const toml::table table = parse_toml(*text);
    read_grids(Section(table), job);
  } catch (const toml::parse_error& error) {
    const auto line = error.source().begin.line;
    return refuse((line > 0 ? fmt::format("line {}: ", line) : "") + std::string(error.description()));
  } catch (const Mistake& mistake) {
    return refuse(mistake.message);
  }
  const auto named = std::ranges::find(job.grids, name, &Grid::name);
  if (named == job.grids.end()) return refuse(fmt::format("it has no [[grid]] with the name \"{}\"", name));
  job.grids = {*named};
  Grid& grid = job.grids[0];
  const std::array<std::string, 3> names = placing_columns(job, grid);
  for (int a = 0; a < 3; ++a) {
    if (names[a].empty()) continue;
    const auto column = std::ranges::find(job.physics.columns, names[a], &Column::name);
    if (column == job.physics.columns.end())
      return refuse(
          fmt::format("the grid needs each record's \"{}\", which the job did not record", names[a]));
    if ((a < 2 || grid.vertical.empty()) && !has_units_of_axis(*column, job.field, a))
      return refuse(fmt::format(
          "the grid needs each record's position, but the job's \"{}\" is in {}, unlike "
          "the field's; {}",
          names[a], column->units,
          a == 2 ? R"(for layers in those units, add vertical = "z")" : "give the job itself that [[grid]]"));
  }
  if (grid.every % job.timeline.record_every != 0 && grid.every != job.timeline.steps)
    return refuse("grid.every: make it a whole multiple of the job's time.record_every");
  TW_TRY(complete_grids(job));
  grid.air_sum = Grid::AirSum::none;  // records do not have the air's density
  return job;
}

std::array<std::string, 3> placing_columns(const Job& job, const Grid& grid) {
  const bool sphere = job.field.radius > 0;
  return {sphere ? "lon" : "x", sphere ? "lat" : "y",
          grid.edges[2].empty()   ? ""
          : grid.vertical.empty() ? "z"
                                  : grid.vertical};
}

}  // namespace tidewright::job
