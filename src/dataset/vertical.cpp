#include "dataset/vertical.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "dataset/cf/units.hpp"
#include "dataset/dataset.hpp"
#include "dataset/inspection.hpp"
#include "dataset/pressures.hpp"

namespace tidewright::dataset {
namespace {

constexpr std::size_t files_at_once_max = 256;

Result<> describe_ground(const cf::Survey& ground, const cf::Survey& wind, field::Description& field) {
  field::Variable& variable = field.variables[*field.vertical.surface_pressure];
  if (field.vertical.pascals_per_unit == 0) {
    return wind.refuse(
        fmt::format("it is not on several levels of pressure, so \"{}\" cannot be its ground; leave out "
                    "[field] surface_pressure",
                    ground.name));
  }
  if (!variable.on_surface)
    return ground.refuse("it has levels; name another variable in [field] surface_pressure");
  variable.logarithmic = ground.holds_logarithms.value_or(ground.is_logarithm);
  if (variable.logarithmic) variable.units = std::string("Pa");
  if (ground.is_logarithm)
    field::add(field.decisions, {fmt::format("values of {}", ground.name),
                                 variable.logarithmic ? "logarithms of Pa" : "pressures",
                                 ground.holds_logarithms ? "their size" : "its name"});
  const std::optional<double> factor = cf::conversion(variable.units, field.axes[2].units);
  if (!factor) {
    return ground.refuse(
        fmt::format("its units \"{}\" are not a pressure's; correct [field] surface_pressure, or give "
                    "them under [field.units]",
                    ground.units));
  }
  variable.to_grid_units = *factor;
  const bool is_a_term = wind.hybrid && wind.hybrid->surface_pressure == ground.name;
  field::add(field.decisions, {"surface pressure", ground.name,
                               ground.is_named_as_ground ? "[field] surface_pressure"
                               : is_a_term               ? "the levels' formula"
                                                         : "its name or its standard_name"});
  return {};
}

// What one variable's file leaves unsaid about the levels, that of another on the same levels may say.
Result<> require_evidence(std::span<const std::optional<cf::Survey>> surveys,
                          const field::Description& field) {
  const cf::Survey& wind = *surveys[0];
  const auto is_proven = [](const auto& survey) {
    return survey->hybrid && survey->hybrid->unproven.empty();
  };
  if (wind.hybrid && std::ranges::none_of(surveys, is_proven)) return wind.refuse(wind.hybrid->unproven);
  if (field.wind_components < 3 || wind.hybrid) return {};
  const auto winds = surveys.first(3);
  const bool is_said = std::ranges::any_of(winds, [](const auto& survey) { return !survey->is_z_unsaid; });
  for (const std::optional<cf::Survey>& survey : winds)
    if (!survey->doubt_of_z.empty() && !(survey->is_z_unsaid && is_said))
      return survey->refuse(survey->doubt_of_z);
  return {};
}

}  // namespace

Result<VerticalNames> name_vertical(platform::Objects& objects, const Request& request,
                                    std::span<const Paths> paths) {
  if (!request.surface_pressure.empty()) return VerticalNames{request.surface_pressure};
  std::optional<cf::Survey> wind;
  std::vector<std::string> seen;
  std::vector<std::string> likely;
  const auto choose = [&]() -> Result<VerticalNames> {
    if (likely.size() == 1) return VerticalNames{likely[0]};
    return wind->refuse(fmt::format(
        R"(it is on hybrid levels, and "{}" may each be their surface pressure; name one, as in [field] )"
        R"(surface_pressure = "{}")",
        fmt::join(likely, R"(" and ")"), likely[0]));
  };
  const std::vector names{request.wind[0]};
  for (std::size_t done = 0; done < paths.size();) {
    const std::span some = paths.subspan(done, std::min({done + 1, files_at_once_max, paths.size() - done}));
    const Match batch{{some.begin(), some.end()}};
    Inspection inspection(objects, {&batch, 1}, {names, request, paths.size()});
    for (const std::size_t end = done + some.size(); done < end; ++done) {
      const Result<const Contents*> next = inspection.next();
      TW_TRY(next);
      const Contents* const contents = *next;
      if (!wind && contents->variables[0]) wind = contents->variables[0]->survey;
      if (likely.empty()) likely = contents->surface_pressures;
      for (const std::string& name : contents->others)
        if (std::ranges::count(seen, name) == 0) seen.push_back(name);
    }
    if (!wind) continue;
    if (wind->needs_heights) continue;  // the best of them may be in any file
    if (!wind->hybrid) return VerticalNames();
    const std::string& named = wind->hybrid->surface_pressure;
    if (std::ranges::count(seen, named) > 0) return VerticalNames{named};
    if (named.empty() && !likely.empty()) return choose();
  }
  if (wind && wind->needs_heights) {
    const HeightNames heights = name_heights(*wind, request, seen);
    if (heights.terms.empty()) return refusal_without_heights(*wind);
    return VerticalNames{.heights = heights};
  }
  if (!wind || !likely.empty()) return wind ? choose() : VerticalNames();
  return wind->refuse(fmt::format(
      "it is on hybrid levels, but no file has their surface pressure{}; add its files to [field] files, or "
      "name it, as in [field] surface_pressure = \"sp\"",
      wind->hybrid->surface_pressure.empty() ? "" : fmt::format(" \"{}\"", wind->hybrid->surface_pressure)));
}

Result<> describe_vertical(std::span<const std::optional<cf::Survey>> surveys, field::Description& field) {
  field::Vertical& vertical = field.vertical;
  const cf::Survey& wind = *surveys[0];
  TW_TRY(require_evidence(surveys, field));
  if (field.axes[2].points.size() > 1)
    vertical.pascals_per_unit = cf::conversion(field.axes[2].units, "Pa").value_or(0);
  if (wind.hybrid) {
    vertical.ap = wind.hybrid->ap;
    vertical.b = wind.hybrid->b;
    for (std::vector<double>* values : {&vertical.ap, &vertical.b})
      if (field.axes[2].reversed) std::ranges::reverse(*values);
  }
  if (vertical.surface_pressure) TW_TRY(describe_ground(*surveys[*vertical.surface_pressure], wind, field));
  if (!vertical.temperature) return {};
  const cf::Survey& temperature = *surveys[*vertical.temperature];
  if (vertical.pressures) TW_TRY(describe_pressures(surveys, field));
  if (!vertical.has_air())
    return wind.refuse(fmt::format("it is not on several levels of pressure; leave out [field] temperature{}",
                                   vertical.heights ? ", or name [field] level_pressures too" : ""));
  if (field.variables[*vertical.temperature].on_surface &&
      (vertical.has_altitudes() || vertical.pressures || vertical.w_to_metres_a_second))
    return temperature.refuse(
        "it has no levels; name the air's temperature on the wind's levels in [field] temperature");
  if (cf::is_any_of(temperature.units, {"k", "kelvin", "degk", "deg_k", "degrees_k", "degree_k"})) return {};
  return temperature.refuse(
      fmt::format("its units are \"{}\", but [field] temperature must be in K; name another "
                  "variable, or correct them under [field.units]",
                  temperature.units));
}

Result<> take_speed_as_omega(cf::Survey& w, field::Description& field) {
  const std::optional<double> factor = cf::conversion_to_rate(w.units, "m");
  if (!factor || !cf::conversion(field.axes[2].units, "Pa")) return {};
  if (!field.vertical.temperature)
    return w.refuse(fmt::format(
        R"(its units "{}" cannot be converted to "{}" a second, which "{}" needs; name the levels' heights in [field] )"
        "level_heights, or the temperature in [field] temperature, or omega in [field] wind, or correct the "
        "units "
        "under [field.units]",
        w.units, field.axes[2].units, w.axes[2].name));
  if (field.mesh && field.mesh->winds == field::Mesh::Winds::through_faces)
    return w.refuse("a speed on levels of pressure is not supported on a C-grid; name omega in [field] wind");
  field.vertical.w_to_metres_a_second = factor;
  field.variables[2].units = w.units = std::string("Pa s-1");
  field::add(field.decisions,
             {"omega", fmt::format("from {}, as in hydrostatic dry air", w.name), "[field] temperature"});
  return {};
}

Result<> check_ground(platform::Objects& objects, const Request& request, const field::Description& field,
                      std::uint32_t snapshot) {
  constexpr double least_pa = 10'000, most_pa = 200'000, least_mark = 1e9;
  constexpr std::uint64_t slabs_max = 8;
  const std::optional<std::uint32_t> ground = field.vertical.surface_pressure;
  if (!ground || std::abs(request.radius / Request().radius - 1) > 0.01) return {};
  const field::Variable& variable = field.variables[*ground];
  const Dataset dataset({std::shared_ptr<void>(), &field});
  const field::Slabs slabs(field, {0, snapshot, *ground});
  const std::uint64_t count = slabs.count(), sampled = std::min(count, slabs_max);
  Pages pages;
  std::optional<double> absurd;
  for (std::uint64_t i = 0; i < sampled; ++i) {
    const field::SlabKey key{0, snapshot, *ground,
                             static_cast<std::uint32_t>((2 * i + 1) * count / (2 * sampled))};
    const auto read = dataset.read(objects, std::span(&key, 1), pages);
    if (!read && read.error().kind == Error::Kind::unavailable) TW_TRY(read);
    if (!read) return {};  // a job may never come to a piece that is damaged
    const field::Slab& slab = *read->front();
    std::vector<float> values(slab.box.points());
    slab.cut(slab.box, reinterpret_cast<std::byte*>(values.data()));
    for (const double value : values) {
      if (!(value > 0 && value < least_mark)) continue;
      const double pascals = (variable.logarithmic ? std::exp(value) : value) * variable.to_grid_units *
                             field.vertical.pascals_per_unit;
      if (pascals >= least_pa && pascals <= most_pa) return {};
      absurd = pascals;
    }
  }
  if (!absurd) return {};
  return cf::refusal(
      slabs.file().path, variable.name,
      fmt::format(
          "it gives surface pressures such as {:.4g} Pa. If it is a pressure, correct its units under "
          "[field.units]. If it is a logarithm, it must be the natural one of Pa, and be called lnsp. For "
          "another planet, set [field] radius",
          *absurd));
}

}  // namespace tidewright::dataset
