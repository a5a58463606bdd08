// Shows what was understood of a job's field, and each decision that its answer rests on.
#include <fmt/format.h>

#include <set>

#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "field/grids/grid.hpp"
#include "job/job_file.hpp"
#include "job/places.hpp"
#include "job/times.hpp"
#include "physics/program/python.hpp"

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
  std::string text = fmt::format("{} points from {:.7g} to {:.7g} {}",
                                 a < 2 ? field.mesh_points(a) : axis.points.size(), low, high, axis.units);
  if (axis.period > 0) text += ", periodic";
  if (a == 2 && !field.z_positive.empty()) text += ", positive " + field.z_positive;
  if (a == 2 && field.vertical.is_hybrid()) text += ", hybrid levels over the standard surface pressure";
  if (a == 2 && field.vertical.heights) text += ", above the sea, in one of the columns";
  if (a == 2 && !grid.levels.empty()) text += ", " + grid.levels;
  show(job::axis_names[a], text);
}

std::string traits_of(const Description& field, std::uint32_t v) {
  const field::Variable& variable = field.variables[v];
  const bool is_wind = v < field.wind_components;
  std::string text = variable.units.empty() ? "" : " in " + variable.units;
  if (is_wind && variable.to_grid_units < 0) text += fmt::format(", against {}", job::axis_names[v]);
  if (variable.on_surface) text += ", with no levels";
  if (variable.steady) text += ", steady";
  return text;
}

// Scalars that are alike share their lines.
void show_variables(const Description& field) {
  constexpr std::size_t line_max = 90;
  std::vector<std::pair<std::string, std::string>> lines;  // of scalars: the names, and what is said of them
  for (std::uint32_t v = 0; v < field.variables.size(); ++v) {
    const std::string &name = field.variables[v].name, traits = traits_of(field, v);
    if (const bool is_wind = v < field.wind_components; is_wind || v == field.vertical.surface_pressure) {
      show(is_wind ? "wind" : "ground", name + traits);
      continue;
    }
    const auto has_room = [&](const auto& line) {
      return line.second == traits && line.first.size() + name.size() + traits.size() < line_max;
    };
    if (const auto line = std::ranges::find_if(lines, has_room); line != lines.end())
      line->first += ", " + name;
    else
      lines.emplace_back(name, traits);
  }
  for (const auto& [names, traits] : lines) show("scalar", names + traits);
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
  show_variables(field);
  show("land", !grid.land.empty()                              ? grid.land
               : field.variables[0].fill == field::Fill::still ? "a fill value is water at rest"
                                                               : "a fill value ends the particle");
  const std::size_t files = field.files.files.size();
  show("size",
       fmt::format("{} file{}, {} bytes a snapshot", files, files == 1 ? "" : "s", field.snapshot_bytes()));
}

// Those on one subject stand together, in the order in which the subjects came up.
void show_decisions(const field::Decisions& decisions) {
  std::set<std::string_view> shown;
  for (const field::Decision& first : decisions) {
    if (!shown.insert(first.subject).second) continue;
    for (const auto& [subject, choice, evidence] : decisions)
      if (subject == first.subject) show("decided", fmt::format("{}: {}, by {}", subject, choice, evidence));
  }
}

void show_outline(const job::Outline& outline) {
  show_field(outline.field);
  show_decisions(outline.decisions);
}

Result<> compile_if_python(job::Physics& given) {
  return physics::program::is_python(given) ? physics::program::compile_python(given) : Result<>();
}

}  // namespace

void add_describe(CLI::App& app, Action& action) {
  const auto job_file = std::make_shared<std::string>();
  const auto settings = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *app.add_subcommand(
      "describe", "Show what is understood of a job and on what evidence, and trace nothing");
  add_job_options(command, *job_file, *settings);
  command.footer("Example:\n  tidewright describe job.toml");
  when_chosen(command, action,
              [=] { return job::read_outline(*job_file, *settings, compile_if_python).map(show_outline); });
}

}  // namespace tidewright::cli
