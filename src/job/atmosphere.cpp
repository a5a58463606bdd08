#include "job/atmosphere.hpp"

#include <fmt/format.h>

#include <cmath>
#include <regex>
#include <tidewright/dispersion.hpp>

#include "dataset/cf/units.hpp"
#include "job/carried_rows.hpp"
#include "job/grids.hpp"
#include "job/surface_inputs.hpp"

namespace tidewright::job {
namespace {

const std::string* text_of(const Physics& physics, std::string_view parameter) {
  const auto found = physics.parameters.find(std::string(parameter));
  return physics.builtin != "atmosphere" || found == physics.parameters.end()
             ? nullptr
             : std::get_if<std::string>(&found->second);
}

bool are_joules_a_kilogram(const std::string& units) {
  static const std::regex form(
      R"(\s*(J|joules?)(\s*(/|per)\s*(kg|kilograms?)|[\s.*]*(kg|kilograms?)(\^|\*\*)?[({]?(-1|⁻¹)[)}]?)\s*)",
      std::regex::icase);
  return (units.size() < 100 && std::regex_match(units, form)) ||
         dataset::cf::conversion(units, "m2 s-2") == 1;
}

void check_dispersion(const Section& parameters, const Job& job) {
  const field::Description& field = job.field;
  if (!field.vertical.has_ground() || field.axes[2].points.size() == 1)
    throw Mistake{
        fmt::format("physics.parameters: turbulence, settling and deposition need several levels and a "
                    "ground; name that in {}",
                    field.vertical.key_of_ground())};
  for (const InputKind& kind : input_kinds()) {
    if (const std::string* name = text_of(job.physics, kind.parameter)) {
      if (const Result<> fit = check_input(field, job.timeline, kind.parameter, *name); !fit)
        parameters.refuse(kind.parameter, fit.error().message);
    } else if (parameters.has(kind.parameter)) {
      const std::optional<double> number = finite_number(parameters.value(kind.parameter, ""));
      const std::string why =
          number ? why_not_a_value_of(kind.parameter, *number) : "must name one variable, or be a number";
      if (!why.empty()) parameters.refuse(kind.parameter, why);
    }
  }
  const std::string *rain = text_of(job.physics, "rain"),
                    *convective = text_of(job.physics, "convective_rain");
  if (const std::string why = rain && convective ? why_rain_counts_twice(field, *rain, *convective) : "";
      !why.empty())
    parameters.refuse("convective_rain", why);
}

// Between two snapshots, of the intervals that the run enters.
double shortest_interval(const Job& job) {
  const std::vector<double>& times = job.field.times;
  const auto [early, late] = std::minmax({job.timeline.start, job.timeline.time_at(job.timeline.steps)});
  double shortest = INFINITY;
  for (std::size_t k = 1; k < times.size(); ++k)
    if (times[k] > early && times[k - 1] < late) shortest = std::min(shortest, times[k] - times[k - 1]);
  return shortest;
}

bool is_dispersing_program(const Physics& physics) {
  return physics.program.find("\"disperse\"") != std::string::npos;
}

bool has_dispersion(const Physics& physics) {
  const std::string_view library(reinterpret_cast<const char*>(physics.library.data()),
                                 physics.library.size());
  return is_dispersing_program(physics) || disperses(physics) ||
         library.find(detail::dispersion_mark) != library.npos;
}

// A program has its parameters in the text of its call, which is JSON within JSON.
bool dispersion_is_given(const Physics& physics, const char* name) {
  return is_dispersing_program(physics)
             ? physics.program.find(fmt::format(R"(\"{}\":)", name)) != std::string::npos
             : physics.parameters.contains(name);
}

// Whether that parameter of the dispersion names this variable.
bool dispersion_names(const Physics& physics, const char* parameter, const std::string& variable) {
  if (is_dispersing_program(physics))
    return physics.program.find(fmt::format(R"(\"{}\": \"{}\")", parameter, variable)) != std::string::npos;
  const auto found = physics.parameters.find(parameter);
  return found != physics.parameters.end() && found->second == Physics::Parameter(variable);
}

// A gas may record a diameter of 0.
bool has_diameters(const Submission& submission) {
  const Seeding& seeding = submission.job.seeding;
  if (submission.job.physics.parameters.contains("diameter") ||
      std::ranges::any_of(seeding.releases, [](const Release& each) { return each.diameter.has_value(); }))
    return true;
  const std::size_t value = std::ranges::find(seeding.columns, "diameter") - seeding.columns.begin();
  if (value == seeding.columns.size()) return false;
  if (submission.carried) {
    const std::optional<std::uint64_t> row = submission.carried->row_of_greatest(value);
    return !row || submission.carried->read(*row, 1)[0].values[value] != 0;
  }
  return std::ranges::any_of(submission.seeds, [&](const Seed& seed) { return seed.values[value] > 0; });
}

}  // namespace

bool deposits(const Physics& physics) {
  return has_dispersion(physics) &&
         std::ranges::any_of(std::array{"density", "dry_velocity", "surface_resistance", "rain"},
                             [&](const char* name) { return dispersion_is_given(physics, name); });
}

bool settles(const Physics& physics) {
  return has_dispersion(physics) && dispersion_is_given(physics, "density");
}

bool ignores_diameters(const Submission& submission) {
  const Physics& physics = submission.job.physics;
  return has_dispersion(physics) && !dispersion_is_given(physics, "density") && has_diameters(submission);
}

// A physics in C++ is still being compiled, so only its parameters show that it has a Dispersion.
void allow_clear_skies(Job& job) {
  if (!dispersion_is_given(job.physics, "washout")) return;
  for (field::Variable& variable : job.field.variables) {
    if (dispersion_names(job.physics, "rain_top", variable.name)) variable.fill = field::Fill::dry;
    if (dispersion_names(job.physics, "cloud_base", variable.name)) variable.fill = field::Fill::clear;
  }
}

bool disperses(const Physics& physics) {
  return physics.builtin == "atmosphere" &&
         (physics.parameters.contains("density") || physics.parameters.contains("diameter") ||
          std::ranges::any_of(input_kinds(), [&](const InputKind& kind) {
            return !kind.parameter.starts_with("boundary_layer") &&
                   physics.parameters.contains(std::string(kind.parameter));
          }));
}

std::string why_not_cape(const field::Variable& variable, const field::Description& field) {
  if (field.vertical.heights && !field.vertical.has_air())
    return "convection needs the air's mass, so where z is a height it is not supported without "
           "field.level_pressures and field.temperature; name those, or remove it";
  if (variable.units.empty() || are_joules_a_kilogram(variable.units)) return {};
  return fmt::format(
      "\"{:.200}\" is in {:.200}, but must be in J/kg; convert it, or if it is "
      "mislabelled, give its units under [field.units]",
      variable.name, variable.units);
}

std::string why_not_above_ground(const field::Variable& variable) {
  if (variable.datum.value_or(field::Datum::ground) == field::Datum::ground) return {};
  return fmt::format(
      "\"{:.200}\" is said to be above the sea, but must be above the ground; subtract the "
      "ground's height, and correct its standard_name and long_name",
      variable.name);
}

std::string why_unfit_for_atmosphere(const Job& job, const Seed& seed) {
  for (std::size_t v = 0; v < seed.values.size(); ++v) {
    if (std::isfinite(seed.values[v]) || job.physics.builtin != "atmosphere") continue;
    const std::string& name = job.seeding.columns[v];
    if (std::ranges::count(job.physics.keywords, name) > 0 ||
        (name == "age" && job.physics.parameters.contains("max_age_days")))
      return fmt::format(
          "its {} is missing or infinite; give it a number, which may be 0, or remove that seed", name);
  }
  return {};
}

void add_variables_of(const Physics& physics, std::vector<std::string>& scalars) {
  std::vector<std::string_view> parameters = {"boundary_layer", "cape", "cloud_top"};
  for (const InputKind& kind : input_kinds()) parameters.push_back(kind.parameter);
  for (const std::string_view parameter : parameters)
    if (const std::string* name = text_of(physics, parameter);
        name && std::ranges::count(scalars, *name) == 0)
      scalars.push_back(*name);
}

std::vector<std::string> variables_read_by_periods(const Physics& physics, const Section& field) {
  std::vector<std::string> names;
  for (const InputKind& kind : input_kinds())
    if (const std::string* name = text_of(physics, kind.parameter);
        name && kind.may_be_summed && !field.section("periods").has(*name))
      names.push_back(*name);
  return names;
}

void check_atmosphere(const Section& physics, const Job& job) {
  if (job.physics.builtin != "atmosphere") return;
  const Section parameters = physics.section("parameters");
  const field::Description& field = job.field;
  for (const char* parameter : {"boundary_layer", "boundary_layer_height", "cape"}) {
    if (parameters.has(parameter) && !field.vertical.has_ground())
      parameters.refuse(
          parameter, fmt::format("the field has no ground; name it in {}", field.vertical.key_of_ground()));
  }
  for (const char* parameter : {"boundary_layer", "cloud_top"}) {
    const std::string* name = text_of(job.physics, parameter);
    if (!name) continue;
    const auto variable = std::ranges::find(field.variables, *name, &field::Variable::name);
    if (variable == field.variables.end() || metres_in(variable->units) != 1 || !variable->on_surface)
      parameters.refuse(parameter,
                        fmt::format("\"{}\" must have no levels, and be in metres above the ground; name "
                                    "another variable, or give its units under [field.units]",
                                    *name));
    if (const std::string why = why_not_above_ground(*variable); !why.empty())
      parameters.refuse(parameter, why);
  }
  if (const std::string* name = text_of(job.physics, "cape")) {
    const auto variable = std::ranges::find(field.variables, *name, &field::Variable::name);
    const std::string why = variable == field.variables.end() ? "" : why_not_cape(*variable, field);
    if (!why.empty()) parameters.refuse("cape", why);
    if (const double interval = shortest_interval(job);
        variable != field.variables.end() && !variable->steady && std::abs(job.timeline.dt) > 1.01 * interval)
      parameters.refuse("cape",
                        fmt::format("it is read once a step, which would pass over whole snapshots; make "
                                    "time.step {:g} s at most",
                                    interval));
  }
  if (disperses(job.physics)) check_dispersion(parameters, job);
  if (parameters.has("max_age_days") &&
      (job.timeline.dt != std::floor(job.timeline.dt) ||
       86400 * parameters.positive("max_age_days", "3") + std::abs(job.timeline.dt) > INT32_MAX))
    parameters.refuse("max_age_days", "must be under 68 years, and needs a time.step of whole seconds");
  // The diffusivities are in m2/s.
  for (int a = field.radius > 0 ? 2 : 0; a < 3; ++a) {
    const field::Axis& axis = field.axes[a];
    if (axis.units.empty() || axis.points.size() == 1 || metres_in(axis.units) == 1 ||
        (a == 2 && field.vertical.pascals_per_unit > 0))
      continue;
    physics.refuse("name", fmt::format("\"atmosphere\" needs axes in metres, degrees or a pressure, but one "
                                       "is in {}; write a physics of your own",
                                       axis.units));
  }
}

}  // namespace tidewright::job
