// Shows what was understood of a job's field.
#include <fmt/format.h>

#include "cli/arguments.hpp"
#include "cli/commands.hpp"
#include "field/locator.hpp"
#include "job/job_file.hpp"
#include "job/places.hpp"
#include "job/times.hpp"

namespace tidewright::cli {
namespace {

using field::Description;
using Winds = field::Mesh::Winds;

void show(std::string_view label, const std::string& text) { fmt::print("{:<9} {}\n", label, text); }

bool has_faces(const Description& field) { return field.mesh && field.mesh->winds == Winds::through_faces; }

void show_grid(const Description& field) {
  const char* kind = !field.mesh        ? "rectilinear A-grid"
                     : has_faces(field) ? "C-grid"
                     : field.mesh->winds == Winds::along_the_grid
                         ? "curvilinear A-grid, winds along the grid"
                         : "curvilinear A-grid, winds east and north";
  show("grid",
       fmt::format("{}, {}", kind,
                   field.radius > 0 ? fmt::format("on a sphere of radius {} m", field.radius) : "flat"));
  if (!field.mesh) return;
  const field::Locator& locator = field::Locator::of(field);
  const std::size_t cells = std::size_t{1} * field.axes[0].cells() * field.axes[1].cells();
  show("mesh", field.mesh->origin);
  show("cells",
       fmt::format("about {:.4g} by {:.4g} {}; {} of {} are missing or twisted", locator.usual_widths()[0],
                   locator.usual_widths()[1], field.radius > 0 ? "m" : field.axes[0].units,
                   cells - locator.usable_cells(), cells));
}

void show_axis(const Description& field, int a) {
  const field::Axis& axis = field.axes[a];
  if (axis.points.size() == 1) return show(job::axis_names[a], "a single level, which stands for any z");
  const auto [low, high] =
      a < 2 && field.mesh ? job::extent_of(field, a) : job::Span{axis.points.front(), axis.points.back()};
  std::string text =
      fmt::format("{} points from {:.7g} to {:.7g} {}", axis.points.size(), low, high, axis.units);
  if (axis.period > 0) text += ", periodic";
  if (a == 2 && !field.z_positive.empty()) text += ", positive " + field.z_positive;
  if (a == 2 && field.vertical.is_hybrid()) text += ", hybrid levels over the standard surface pressure";
  if (a == 2 && has_faces(field) && field.wind_components == 3)
    text += ", the tops and bottoms of the layers";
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
  show_grid(field);
  for (int a = 0; a < 3; ++a) show_axis(field, a);
  show("time", std::ranges::all_of(field.variables, &field::Variable::steady)
                   ? "steady"
                   : fmt::format("{} snapshots from {} to {}{}", field.times.size(),
                                 job::moment_text(field.times.front(), field),
                                 job::moment_text(field.times.back(), field),
                                 field.calendar.empty() ? "" : ", in the " + field.calendar + " calendar"));
  show("members", fmt::format("{}", field.members));
  for (std::uint32_t v = 0; v < field.variables.size(); ++v) show_variable(field, v);
  show("land", has_faces(field)                                ? "a fill value is a closed face"
               : field.variables[0].fill == field::Fill::still ? "a fill value is water at rest"
                                                               : "a fill value ends the particle");
  show("size",
       fmt::format("{} files, {} bytes a snapshot", field.files.files.size(), field.snapshot_bytes()));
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
