#include "job/flux/meaning.hpp"

#include <fmt/format.h>

#include <regex>

#include "dataset/cf/prose.hpp"
#include "job/same_units.hpp"

namespace tidewright::job::flux {
namespace {

using namespace dataset::cf;
using Per = Meaning::Per;

constexpr double carbon_g_per_mol = 12.011;
constexpr std::size_t letters_max = 100;

struct Units {
  std::string text;                   // without what UDUNITS cannot read
  std::optional<bool> are_of_carbon;  // if they name a substance
};

Units plain_units(const std::string& given) {
  using std::regex;
  static const regex substance(
      R"(^(.*?(?:g|t|mol|[Gg]rams?|[Tt]onnes?|[Mm]oles?|molecules?))[ _]?(?:of )?[(\[]?)"
      R"((CO2-C|CH4-C|CO2|CH4|N2O|SO2|NH3|NO2|NOx|CO|C|[Cc]arbon)(?![A-Za-z0-9])[)\]]?)");
  static const std::pair<regex, const char*> spellings[] = {
      {regex(R"( *(/|\bper) *(grid[ _-]?)?(cell|box|pixel)\b| (grid[ _-]?)?(cell|box|pixel)(\^|\*\*)?-1)",
             regex::icase),
       ""},
      {regex(R"(\bmt\b)"), "?"},  // a metric ton or a megatonne, but no millitonne
      {regex(R"(\bmolec(ules?)?\b\.?)", regex::icase), "(1.66053906717e-24 mol)"}};
  Units units{given.substr(0, letters_max + 1)};
  if (std::smatch found; std::regex_search(units.text, found, substance)) {
    const std::string name = found.str(2);
    units = {found.str(1) + found.suffix().str(), name.ends_with('C') || is_any_of(name, {"carbon"})};
  }
  for (const auto& [pattern, replacement] : spellings)
    units.text = std::regex_replace(units.text, pattern, replacement);
  return units;
}

// Its `kg` are moles, if the second is true.
std::optional<std::pair<Meaning, bool>> reading_of(const std::string& text) {
  const bool has_months = has_any_of(text, {"month"}), has_years = has_any_of(text, {"year", "yr"});
  const Per of_rate = has_months ? Per::month : has_years ? Per::year : Per::second;
  for (const bool in_moles : {false, true})
    for (const bool per_area : {false, true})
      for (const Per per : {of_rate, Per::record}) {
        constexpr std::array times = {" s-1", " month-1", " year-1", ""};
        const std::string wanted = fmt::format("{}{}{}", in_moles ? "mol" : "kg", per_area ? " m-2" : "",
                                               times[static_cast<std::size_t>(per)]);
        if (const std::optional<double> factor = ratio_of_units(text, wanted); factor > 0)
          return std::pair(Meaning{*factor, per_area, per}, in_moles);
      }
  return std::nullopt;
}

// The usual words for what leaves the air.
bool names_a_sink(const std::string& text) {
  static const std::regex sink(
      "downward|uptake|sink|deposition|productivity|(primary|ecosystem|biome|biospheric)[ _]production|"
      "(into|(air|atmosphere)[ _-]to)[ _-](the )?(ocean|sea|land)|out[ _]of[ _](the )?atmosphere|"
      "(^|[^a-z])(gpp|npp|nep|nbp)($|[^a-z])",
      std::regex::icase);
  return std::regex_search(text.substr(0, 1000), sink);
}

bool counts_downward(const Variable& variable, const Section& keys, const std::string& where) {
  if (keys.has("positive")) {
    const std::string word = keys.text("positive", "\"up\"");
    if (word != "up" && word != "down") keys.refuse("positive", R"(must be "up" or "down")");
    return word == "down";
  }
  const dataset::Array& array = variable.array();
  const std::string name = array.text("standard_name"), positive = array.text("positive");
  const bool is_down = is_any_of(positive, {"down"}) || has_any_of(name, {"downward"}),
             is_up = is_any_of(positive, {"up"}) || has_any_of(name, {"upward", "emission"});
  std::string doubt = is_down && is_up ? "standard_name" : "";
  // Free text settles nothing, but may cast doubt.
  for (const auto& [attribute, value] : array.attributes) {
    const Said said = sign_in(attribute, value.text);
    const bool is_a_sink = is_any_of(attribute, {"standard_name", "long_name"}) && names_a_sink(value.text);
    if (said == (is_down ? Said::up : Said::down) ||
        (!is_down && !is_up && (said == Said::unknown || is_a_sink)))
      doubt = attribute;
  }
  if (doubt.empty() && (is_down || is_up || !names_a_sink(array.name))) return is_down;
  keys.refuse("positive",
              fmt::format(R"({} has {}, which leaves its sign in doubt; add positive = "up" if values )"
                          R"(above 0 enter the air, or positive = "down" if they leave it)",
                          where,
                          doubt.empty() ? "a sink's name"
                                        : fmt::format(R"({} = "{:.200}")", doubt, array.text(doubt))));
}

}  // namespace

Meaning meaning_of(const Variable& variable, const Section& keys) {
  const dataset::Array& array = variable.array();
  const std::string where = fmt::format(R"({}: "{}")", variable.path(), array.name);
  const std::string given = keys.has("units") ? keys.text("units", "\"kg m-2 s-1\"") : units_in_file(array);
  const Units units = plain_units(given);
  const auto reading = reading_of(units.text);
  if (!reading) {
    keys.refuse("units", fmt::format(R"({} {}; give a mass or moles for each area or cell, as in units = )"
                                     R"("kg m-2 s-1", "umol m-2 s-1", "g C m-2 month-1" or "t year-1")",
                                     where,
                                     given.empty()
                                         ? "has no units"
                                         : fmt::format(R"(is in "{:.200}", which is no known flux)", given)));
  }
  auto [meaning, in_moles] = *reading;
  static const std::regex as_carbon("expressed_as_carbon(?!_(di|mon)oxide)");
  // Only units of the job's own that name another substance overrule the standard name.
  const bool is_carbon =
      units.are_of_carbon == true || (!(keys.has("units") && units.are_of_carbon.has_value()) &&
                                      std::regex_search(array.text("standard_name"), as_carbon));
  if (in_moles || is_carbon) {
    if (!keys.has("molar_mass"))
      keys.refuse(
          "molar_mass",
          fmt::format(R"({} counts {} ("{}"), and particles carry kg; add the gas' molar mass in g/mol, )"
                      "such as molar_mass = 44.01 for CO2",
                      where, in_moles ? "moles" : "carbon", given));
    meaning.kg *= keys.positive("molar_mass", "44.01") / (in_moles ? 1000 : carbon_g_per_mol);
  } else if (keys.has("molar_mass")) {
    keys.refuse("molar_mass",
                fmt::format(R"({} is a mass already ("{}"); remove it, or if that is the mass of )"
                            R"(carbon, say so, as in units = "kg C m-2 s-1")",
                            where, given));
  }
  if (counts_downward(variable, keys, where)) meaning.kg = -meaning.kg;
  return meaning;
}

}  // namespace tidewright::job::flux
