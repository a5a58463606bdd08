#include "dataset/cf/levels.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

bool has_formula(const Array& array) {
  return std::ranges::any_of(array.attributes, [](const auto& attribute) {
    return is_any_of(attribute.first, {"formula_terms", "formula", "a_var", "b_var", "ps_var"});
  });
}

bool speaks_of_model_levels(const Array& array) {
  std::string text = array.name;
  for (const char* attribute : {"standard_name", "long_name", "description", "units", "level_type", "edges"})
    text += " " + array.text(attribute);
  std::ranges::replace_if(text, boost::is_any_of("_-(),."), ' ');
  return has_any_of(
      " " + text + " ",
      {"hybrid", "sigma",         "model level",       "model layer", "modellevel", "ocean s ",
       "sleve",  " eta ",         "terrain following", "alevel",      "alevhalf",   "pfull",
       "phalf",  "full pressure", "half pressure",     "approx",      "nominal",    "reference pressure",
       " ref ",  "midpoints",     "full level",        "half level"});
}

bool is_coefficient(const Array& array) {
  return has_any_of(array.name, {"hyam", "hybm", "hyai", "hybi"}) ||
         is_any_of(array.name, {"a",      "b",      "ap",      "bp",     "ak",     "bk",      "pk",
                                "a_bnds", "b_bnds", "ap_bnds", "a_half", "b_half", "ap_half", "akm",
                                "bkm",    "vct_a",  "vct_b",   "c3h",    "c4h",    "znu"}) ||
         speaks_of_model_levels(array);
}

std::string hint_in_other_arrays(const Variable& variable, std::size_t levels) {
  const Array& level = *variable.coordinate(z);
  const Dimension* along = variable.dimension(z);
  // Tools that interpolate to pressure levels say so, and may leave the old coefficients behind.
  const bool declared =
      is_any_of(level.text("standard_name"), {"air_pressure", "height", "altitude", "depth"});
  for (const Array& other : variable.container().arrays()) {
    if (&other == &level || other.dimensions.empty()) continue;
    if (spans(other, variable.dimension(x)) || spans(other, variable.dimension(y))) {
      if (!declared && spans(other, along) && other.text("standard_name") == "air_pressure" &&
          conversion(variable.units_of(level), "Pa"))
        return fmt::format("\"{}\" gives a pressure for each point", other.name);
      continue;
    }
    const bool fits = std::ranges::any_of(other.dimensions, [&](const Dimension& dimension) {
      // The wind may have as many times or members by chance.
      if (spans(variable.array(), &dimension)) return false;
      return levels > 1 && (dimension.length == levels || dimension.length == levels + 1);
    });
    // Another kind of level, which other variables are on, says nothing of ours.
    const bool is_other_axis = other.name == other.dimensions[0].name;
    if ((spans(other, along) || (fits && !declared && !is_other_axis)) &&
        (is_coefficient(other) || has_formula(other)))
      return fmt::format("\"{}\" looks like their coefficients", other.name);
  }
  return {};
}

}  // namespace

std::string hint_of_model_levels(const Variable& variable, const std::vector<double>& points) {
  const Array& level = *variable.coordinate(z);
  const Array* bounds = variable.container().find(level.text("bounds"));
  if (has_formula(level) || (bounds && has_formula(*bounds))) return "it has a formula";
  if (speaks_of_model_levels(level)) return "its name or its attributes say so";
  for (const char* attribute : {"GRIB_typeOfLevel", "level_type", "level_desc"})
    if (has_any_of(variable.array().text(attribute), {"hybrid", "sigma", "generalvertical"}))
      return fmt::format("the variable's {} says so", attribute);
  const std::string units = variable.units_of(level);
  if (conversion(units, "Pa") && std::ranges::min(points) < 0) return "it has negative pressures";
  const Array* along_x = variable.coordinate(x);
  if (points.size() > 1 && along_x && has_any_of(variable.units_of(*along_x), {"deg"}) &&
      is_any_of(units, {"1", "-", "none", "level", "levels", "layer", "layers", "index"}))
    return "it only numbers them";
  return hint_in_other_arrays(variable, points.size());
}

}  // namespace tidewright::dataset::cf
