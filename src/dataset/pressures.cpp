#include "dataset/pressures.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>

#include "dataset/cf/producers.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/heights.hpp"
#include "field/layer.hpp"
#include "field/slab.hpp"

namespace tidewright::dataset {
namespace {

constexpr double imbalance_max = 0.1;  // vapour, rain and coarse levels give up to 0.03

std::vector<std::string> names_of(const std::vector<std::uint32_t>& variables,
                                  const field::Description& field) {
  std::vector<std::string> names;
  for (const std::uint32_t v : variables) names.push_back(field.variables[v].name);
  return names;
}

struct Column {
  std::vector<double> metres, pascals, kelvins;  // at the layers' middles, in the files' order

  // The fall of the pressure through it, and the weight of its air, in Pa. It skips what is missing.
  std::pair<double, double> fall_and_weight() const {
    double fall = 0, weight = 0;
    for (std::size_t k = 1; k < std::min({metres.size(), pascals.size(), kelvins.size()}); ++k) {
      const double rise = metres[k] - metres[k - 1];
      const double density =
          (field::density_of(pascals[k], kelvins[k]) + field::density_of(pascals[k - 1], kelvins[k - 1])) / 2;
      if (std::isnan(rise + pascals[k] + pascals[k - 1] + kelvins[k] + kelvins[k - 1])) continue;
      fall += std::copysign(1.0, rise) * (pascals[k - 1] - pascals[k]);
      weight += density * field::gravity * std::abs(rise);
    }
    return {fall, weight};
  }
};

Result<Column> read_column(platform::Objects& objects, const field::Description& field,
                           std::uint32_t snapshot, field::Index point) {
  const field::Vertical& vertical = field.vertical;
  const auto metres = read_line(objects, field, snapshot, vertical.heights->terms, point, 2),
             pascals = read_line(objects, field, snapshot, vertical.pressures->terms, point, 2),
             kelvins = read_line(objects, field, snapshot, {*vertical.temperature}, point, 2);
  for (const auto* line : {&metres, &pascals, &kelvins}) TW_TRY(*line);
  Column column{*metres, *pascals, *kelvins};
  for (std::size_t k = 0; vertical.heights->are_of_faces && k + 1 < metres->size(); ++k)
    column.metres[k] = ((*metres)[k] + (*metres)[k + 1]) / 2;
  if (const std::optional<double> base = vertical.pressures->potential_base) {
    for (std::size_t k = 0; k < std::min(pascals->size(), kelvins->size()); ++k)
      column.kelvins[k] = field::temperature_of(std::max((*pascals)[k], 1e-9), (*kelvins)[k] + *base);
  }
  return column;
}

}  // namespace

Result<> describe_pressures(std::span<const std::optional<cf::Survey>> surveys, field::Description& field) {
  const cf::Survey& wind = *surveys[0];
  field::Pressures& pressures = *field.vertical.pressures;
  if (!field.vertical.heights)
    return wind.refuse(
        "it is not on several levels whose heights are given for each point; leave out [field] "
        "level_pressures");
  std::vector<std::uint32_t> variables = pressures.terms;
  if (pressures.ground) variables.push_back(*pressures.ground);
  for (const std::uint32_t v : variables) {
    field::Variable& variable = field.variables[v];
    const char* key = v == pressures.ground ? "surface_pressure" : "level_pressures";
    const std::optional<double> factor = cf::conversion(variable.units, "Pa");
    if (!factor || surveys[v]->is_logarithm)
      return surveys[v]->refuse(fmt::format(
          R"(it is in "{}", and no plain pressure; correct [field] {}, or give its units under [field.units])",
          variable.units, key));
    if (variable.on_faces_across || variable.on_surface != (v == pressures.ground))
      return surveys[v]->refuse(
          fmt::format("it is not {}; name another variable in [field] {}",
                      v == pressures.ground ? "at the ground alone" : "at the middles of the layers", key));
    variable.to_grid_units = *factor;
  }
  const cf::Survey& temperature = *surveys[*field.vertical.temperature];
  if (field.variables[*field.vertical.temperature].on_faces_across)
    return temperature.refuse("it is not at the middles of the layers; name another in [field] temperature");

  const std::vector<std::string> names = names_of(pressures.terms, field);
  field::add(field.decisions,
             {"pressure of the air", fmt::format("{}", fmt::join(names, " + ")), "[field] level_pressures"});
  const cf::Producer* producer = wind.levels_producer;
  if (!producer) return {};
  if (std::ranges::count(producer->pressures, names[0]) > 0 &&
      !std::ranges::is_permutation(producer->pressures, names))
    return wind.refuse(fmt::format(R"(its pressure is a sum; write [field] level_pressures = ["{}"])",
                                   fmt::join(producer->pressures, R"(", ")")));
  if (const auto& [name, base] = producer->potential_temperature; name == temperature.name) {
    pressures.potential_base = base;
    field::add(field.decisions,
               {fmt::format("values of {}", name), fmt::format("potential temperatures, less {} K", base),
                fmt::format("the names of {}", producer->name)});
  }
  return {};
}

Result<> check_pressures(platform::Objects& objects, const field::Description& field,
                         std::uint32_t snapshot) {
  // On rings, the order of a slab's cells depends on how the variable is cut.
  if (!field.vertical.pressures || field.rings) return {};
  const field::Pressures& pressures = *field.vertical.pressures;
  const auto refuse = [&](std::uint32_t v, const std::string& why) {
    return cf::refusal(field::Slabs(field, {0, snapshot, v}).file().path, field.variables[v].name, why);
  };
  for (const field::Index& point : sample_points(field, snapshot)) {
    const Result<Column> column = read_column(objects, field, snapshot, point);
    TW_TRY(column);
    const auto [fall, weight] = column->fall_and_weight();
    if (fall == 0 && weight == 0) continue;  // it is masked
    const auto [least, most] = std::ranges::minmax(
        column->pascals, {}, [](double pascals) { return std::isnan(pascals) ? 0 : pascals; });
    if (!(std::abs(fall / weight - 1) <= imbalance_max) || least < 0 || most < 20'000 || most > 120'000)
      return refuse(
          pressures.terms[0],
          fmt::format(
              R"(in one column, {} reaches {:.0f} Pa and falls by {:.0f}, where with "{}"{} the air weighs )"
              "{:.0f} Pa; name the whole pressure in [field] level_pressures, and the air's own "
              "temperature in [field] temperature, or correct their units under [field.units]",
              fmt::join(names_of(pressures.terms, field), " + "), most, fall,
              field.variables[*field.vertical.temperature].name,
              pressures.potential_base ? " as a perturbation of the potential temperature" : "", weight));
    if (!pressures.ground || field.vertical.heights->cross_the_ground) continue;
    const auto ground = read_line(objects, field, snapshot, {*pressures.ground}, point, 2);
    TW_TRY(ground);
    if (std::abs(ground->at(0) / most - 1) > imbalance_max)
      return refuse(
          *pressures.ground,
          fmt::format("it is {:.0f} Pa where the lowest level has {:.0f}; name the pressure at the "
                      "ground in [field] surface_pressure, or correct its units under [field.units]",
                      ground->at(0), most));
  }
  return {};
}

}  // namespace tidewright::dataset
