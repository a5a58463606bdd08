#include "job/flux/units.hpp"

#include <fmt/format.h>

#include <regex>

#include "dataset/cf/variable.hpp"
#include "job/same_units.hpp"

namespace tidewright::job::flux {
namespace {

using namespace dataset::cf;

constexpr std::size_t letters_max = 100;

std::string for_udunits(std::string text) {
  using std::regex;
  static const std::pair<regex, const char*> spellings[] = {
      {regex(R"( *(/|\bper) *(grid[ _-]?)?(cell|box|pixel)\b| (grid[ _-]?)?(cell|box|pixel)(\^|\*\*)?-1)",
             regex::icase),
       ""},
      {regex(R"(\bmt\b)"), "?"},  // a metric ton or a megatonne, but no millitonne
      {regex(R"(\bmolec(ules?)?\b\.?)", regex::icase), "(1.66053906717e-24 mol)"}};
  for (const auto& [pattern, replacement] : spellings) text = std::regex_replace(text, pattern, replacement);
  return text;
}

std::optional<Units::Size> size_of(const std::string& text) {
  const bool has_months = has_any_of(text, {"month"}), has_years = has_any_of(text, {"year", "yr"});
  const Per of_rate = has_months ? Per::month : has_years ? Per::year : Per::second;
  for (const bool are_moles : {false, true})
    for (const bool per_area : {false, true})
      for (const Per per : {of_rate, Per::record}) {
        constexpr std::array times = {" s-1", " month-1", " year-1", ""};
        const std::string wanted = fmt::format("{}{}{}", are_moles ? "mol" : "kg", per_area ? " m-2" : "",
                                               times[static_cast<std::size_t>(per)]);
        if (const std::optional<double> factor = ratio_of_units(text, wanted); factor > 0)
          return Units::Size{*factor, are_moles, per_area, per};
      }
  return std::nullopt;
}

}  // namespace

Units::Units(const std::string& written) : given(written.substr(0, letters_max + 1)), text(given) {
  static const std::regex named(
      R"(^(.*?(?:g|t|mol|[Gg]rams?|[Tt]onnes?|[Mm]oles?|molecules?))[ _]?(?:of )?[(\[]?)"
      R"(((?:[A-Z][A-Za-z0-9]*-)?[CNS]|CO2|CH4|N2O|SO2|NH3|NO2|NOx|CO|gas|[Cc]arbon|[Nn]itrogen|[Ss]ul(?:f|ph)ur))"
      R"((?![A-Za-z0-9]|-[CNS]\b)[)\]]?)");
  if (std::smatch found; std::regex_search(text, found, named)) {
    substance = found.str(2);
    basis =
        substance.ends_with('C') || is_any_of(substance, {"carbon"}) ? Basis::carbon
        : substance.ends_with('N') || substance.ends_with('S') || has_any_of(substance, {"nitrogen", "sul"})
            ? Basis::element
            : Basis::gas;
    text = found.str(1) + found.suffix().str();
  }
  size = size_of(for_udunits(text));
}

double Units::seconds() const {
  constexpr double day_s = 86'400;
  if (size && size->per != Per::second) return (size->per == Per::month ? 30.4 : 365) * day_s;
  static const std::regex time(R"((?:[ /(.](\d{1,6}) ?|\b)(min(?:ute)?|h|hr|hour|d|day|week)s?\b)",
                               std::regex::icase);
  std::smatch found;
  if (!std::regex_search(text, found, time)) return 1;
  const int letter = std::tolower(found.str(2)[0]);
  return (found[1].matched ? std::stod(found.str(1)) : 1) * (letter == 'm'   ? 60
                                                             : letter == 'h' ? 3600
                                                             : letter == 'd' ? day_s
                                                                             : 7 * day_s);
}

std::string Units::of(std::string_view name) const {
  static const std::regex amount(R"(^[^A-Za-z]*(\d[eE][-+]?\d+ *)?(metric )?[A-Za-z]+)");
  std::smatch found;
  std::regex_search(text, found, amount);
  return fmt::format("{} {}{}", text.substr(0, found.length(0)), name, text.substr(found.length(0)));
}

}  // namespace tidewright::job::flux
