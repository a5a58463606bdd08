#include "dataset/cf/ground.hpp"

#include "dataset/cf/producers.hpp"
#include "dataset/cf/survey.hpp"

namespace tidewright::dataset::cf {
namespace {

bool is_above_the_ground(const Variable& variable) {
  const Array& array = variable.array();
  std::string said = array.name;
  for (const char* attribute : {"standard_name", "long_name", "description", "comment"})
    said += " " + array.text(attribute);
  std::ranges::replace(said, '_', ' ');
  for (const char* over : {"above ", "above the ", "over ", "over the "})
    for (const char* ground : {"ground", "surface", "terrain", "orography", "topography"})
      if (has_any_of(said, {(std::string(over) + ground).c_str()})) return true;
  // ICON gives its geometric heights, which are above the sea, that standard name too.
  const auto writes_it = [&](const Recognised& one) { return one->heights.include(array.name); };
  return has_any_of(said, {"agl", "a.g.l"}) ||
         (array.text("standard_name") == "height" &&
          std::ranges::none_of(producers_of(variable.container(), array), writes_it));
}

}  // namespace

std::vector<std::string> find_surface_pressures(const Container& container) {
  std::vector<std::string> plain, logarithms;
  for (const Array& array : container.arrays()) {
    const std::string meaning = array.text("standard_name");
    // Some tools give the pressure at sea level that standard name too.
    if (array.dimensions.size() < 2 ||
        has_any_of(array.name + " " + meaning + " " + array.text("long_name"),
                   {"msl", "slp", "sea level", "sea_level", "sea-level", "sealevel"}))
      continue;
    if (is_any_of(array.name, {"lnsp", "lnps", "logarithm_of_surface_pressure"}))
      logarithms.push_back(array.name);
    else if (meaning == "surface_air_pressure" ||
             is_any_of(array.name,
                       {"sp", "ps", "aps", "psfc", "pressfc", "surface_pressure", "surface_air_pressure"}))
      plain.push_back(array.name);
  }
  return plain.empty() ? logarithms : plain;
}

Result<> read_ground(const Variable& variable, Survey& found) {
  const Array& array = variable.array();
  const std::string words = array.name + " " + array.text("long_name");
  if (array.name == variable.request().temperature &&
      has_any_of(words + " " + array.text("standard_name") + " " + array.text("description"),
                 {"potential temperature", "potential_temperature"})) {
    const bool is_known = std::ranges::any_of(
        producers_of(variable.container(), array),
        [&](const Recognised& producer) { return producer->potential_temperature.first == array.name; });
    if (!is_known || variable.request().level_pressures.empty())
      return variable.refuse(
          std::string("it is a potential temperature; name the air's own in [field] temperature") +
          (is_known ? ", or on the model's levels, name [field] level_pressures too" : ""));
  }
  found.is_named_as_ground = array.name == variable.request().surface_pressure;
  found.is_above_the_ground = is_above_the_ground(variable);
  found.is_depth =
      has_any_of(array.text("positive"), {"down"}) || array.text("standard_name").starts_with("depth");
  found.is_logarithm =
      has_any_of(array.name, {"lnsp", "lnps"}) ||
      (has_any_of(words, {"logarithm", "log surface", "log of"}) && has_any_of(words, {"pressure"}));
  if (!found.is_logarithm) {
    found.holds_logarithms = false;
    return {};
  }
  // Tools keep the names of a logarithm when they undo it. The logarithm of a pressure is about 11.
  std::vector<double> samples;
  // A job may never come to a piece that is damaged.
  const Result<> read =
      variable.add_samples(*variable.container().find(array.name), samples, variable.dimensions()[z]);
  if (!read && read.error().kind == Error::Kind::unavailable) return read;
  std::erase_if(samples, [](double value) { return !(value > 0 && value < 2e5); });
  if (!samples.empty()) found.holds_logarithms = std::ranges::min(samples) < 20;
  return {};
}

}  // namespace tidewright::dataset::cf
