// Shows what was understood of a job's field.
#include <fmt/format.h>

#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "field/grids/grid.hpp"
#include "job/job_file.hpp"
#include "job/places.hpp"
#include "job/times.hpp"

namespace tidewright::cli {
namespace {

using field::Description;
using Summary = field::Grid::Summary;

void show(std::string_view label, const std::string& text) { fmt::print("{:<9} {}\n", label, text); }

void show_grid(const Description& field, const Summary& grid) {
  show("grid",
       fmt::format("{}, {}", grid.kind,
                   field.radius > 0 ? fmt::format("on a sphere of radius {} m", field.radius) : "flat"));
  for (const auto& [label, text] : grid.details) show(label, text);
}

void show_axis(const Description& field, const Summary& grid, int a) {
  const field::Axis& axis = field.axes[a];
  if (axis.points.size() == 1) return show(job::axis_names[a], "a single level, which stands for any z");
  const auto [low, high] = a < 2 ? grid.ends[a] : job::Span{axis.points.front(), axis.points.back()};
  std::string text =
      fmt::format("{} points from {:.7g} to {:.7g} {}", axis.points.size(), low, high, axis.units);
  if (axis.period > 0) text += ", periodic";
  if (a == 2 && !field.z_positive.empty()) text += ", positive " + field.z_positive;
  if (a == 2 && field.vertical.is_hybrid()) text += ", hybrid levels over the standard surface pressure";
  if (a == 2 && !grid.levels.empty()) text += ", " + grid.levels;
  show(job::axis_names[a], text);
}

void show_variable(const Description& field, std::uint32_t v) {
  const field::Variable& variable = field.variables[v];
  const bool is_wind = v < field.wind_components;
  std::string text =
      variable.units.empty() ? variable.name : fmt::format("{} in {}", variable.name, variable.units);
  if (is_wind && variable.to_grid_units < 0) text += fmt::format(", against {}", job::axis_names[v]);
  if (variable.on_surface) text += ", with no levels";
  if (variable.steady) text += ", steady";
  show(is_wind ? "wind" : v == field.vertical.surface_pressure ? "ground" : "scalar", text);
}

void show_field(const Description& field) {
  const Summary grid = field::Grid::of(field)->summary();
  show_grid(field, grid);
  for (int a = 0; a < 3; ++a) show_axis(field, grid, a);
  show("time", std::ranges::all_of(field.variables, &field::Variable::steady)
                   ? "steady"
                   : fmt::format("{} snapshots from {} to {}{}", field.times.size(),
                                 job::moment_text(field.times.front(), field),
                                 job::moment_text(field.times.back(), field),
                                 field.calendar.empty() ? "" : ", in the " + field.calendar + " calendar"));
  show("members", fmt::format("{}", field.members));
  for (std::uint32_t v = 0; v < field.variables.size(); ++v) show_variable(field, v);
  show("land", !grid.land.empty()                              ? grid.land
               : field.variables[0].fill == field::Fill::still ? "a fill value is water at rest"
                                                               : "a fill value ends the particle");
  show("size",
       fmt::format("{} files, {} bytes a snapshot", field.files.files.size(), field.snapshot_bytes()));
  for (const auto& [subject, choice, evidence] : field.decisions)
    show("decided", fmt::format("{}: {}, by {}", subject, choice, evidence));
}

}  // namespace

void add_describe(CLI::App& app, Action& action) {
  const auto job_file = std::make_shared<std::string>();
  const auto settings = std::make_shared<std::vector<std::string>>();
  CLI::App& command =
      *app.add_subcommand("describe", "Show what is understood of a job's field, and trace nothing");
  add_job_options(command, *job_file, *settings);
  command.footer("Example:\n  tidewright describe job.toml");
  when_chosen(command, action, [=] { return job::read_field(*job_file, *settings).map(show_field); });
}

}  // namespace tidewright::cli
