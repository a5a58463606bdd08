#include "job/flux/wording.hpp"

#include <boost/algorithm/string.hpp>
#include <regex>

namespace tidewright::job::flux {
namespace {

using namespace dataset::cf;

bool is_a_label(const Remark& remark) {
  return remark.is_own && is_any_of(remark.attribute, {"long_name", "standard_name", "description", "title"});
}

// Formulas, numbers and units, and words that say nothing of a direction.
bool is_neutral(const std::string& word) {
  constexpr std::string_view neutral =
      " of and as in for per the all other total totals sum net mean average annual yearly monthly daily "
      "hourly"
      " gridded grid cell area map rate flux fluxes exchange surface mass mole molar expressed estimate "
      "estimated"
      " optimized optimised prior posterior imposed modelled modeled simulated scaled"
      " kg kgc gc tg mol umol nmol tonnes day month year yr"
      " gas tracer dust ash carbon dioxide monoxide methane nitrous nitrogen oxide oxides sulfur sulphur "
      "ammonia"
      " black organic co no nox voc nmvoc bc oc"
      " land terrestrial ocean oceanic biosphere biospheric biogenic ecosystem nee natural wetland wetlands"
      " anthropogenic sector sectors energy power generation industry industrial process processes "
      "residential"
      " commercial road off transport transportation traffic ships shipping aviation agriculture agricultural"
      " livestock waste solvents fugitives refineries fuel cement combustion biomass burning ";
  return word.size() <= 1 || word.find_first_of("0123456789") != word.npos ||
         neutral.find(" " + word + " ") != neutral.npos;
}

}  // namespace

bool names_a_sink(const Remark& remark) {
  static const std::regex sink(
      "downward|uptake| sinks? "
      "|deposition|sequestr|absor[bp]|photosynth|productivity|removal|influx|drawdown|"
      "(soil|methane|ch4|co2|oxygen) (consumption|oxidation)|"
      "(primary|ecosystem|biome|biospheric) production|(into|(air|atmosphere|flux(es)?) to) (the "
      ")?(ocean|sea|land|soil)|air sea|"
      "(out of|from) (the )?atmosphere| (gpp|npp|nep|nbp|fgco2) ");
  return std::regex_search(remark.words, sink);
}

bool names_a_source(const Remark& remark) {
  return remark.has(
      {"emission", " emis ", " emi ", "sources", "respiration", "fire", "fossil", "outgassing"});
}

const Remark* label_in_doubt(std::span<const Remark> remarks) {
  const auto calls_it_upward = [](const Remark& remark) {
    if (!remark.is_own)
      return remark.attribute == "title" && remark.has({"emission"}) && !names_a_sink(remark);
    return (is_a_label(remark) || remark.attribute.empty()) &&
           (names_a_source(remark) ||
            remark.has({"upward", "efflux", "emitted", "to the atmosphere", "to atmosphere", "sea to air"}));
  };
  if (std::ranges::any_of(remarks, calls_it_upward)) return nullptr;
  std::vector<std::string> words;
  for (const Remark& remark : remarks)
    if (is_a_label(remark) &&
        !std::ranges::all_of(boost::split(words, remark.words, boost::is_any_of(" ")), is_neutral))
      return &remark;
  return nullptr;
}

Said sign_of(const Remark& remark) {
  const Said said = sign_in(remark.attribute, remark.text);
  if (said != Said::unknown || remark.text.size() > 2000) return said;
  static const std::string
      to_air = "(in)?to (the )?(atmosphere|air)",
      from_air = "(in)?to (the )?(ocean|sea|land|surface)|(out of|from) (the )?(atmosphere|air)",
      sources = "emissions?|sources?|outgassing", sinks = "uptake|sinks?", nouns = sources + "|" + sinks;
  // Only these forms define a sign. "Negative emissions were removed" does not.
  static const std::regex definition(
      R"(\b(positive|negative)(( (?!)" + nouns +
          R"()\w+)?( *[=:] *| (are|is|means?|indicates?|denotes?|represents?|corresponds? to|go|goes|for) ))"
          "((an?|net|flux|fluxes|co2|carbon) )*(" +
          nouns + "|" + to_air + "|" + from_air + ")|( values?| flux| fluxes)? (" + to_air + "|" + from_air +
          R"())\b)",
      std::regex::icase),
      whole_clause("(^|[,;.]) *(" + nouns + ") (are|is) (positive|negative) *($|[,;.])", std::regex::icase),
      up(R"(\b()" + to_air + "|" + sources + R"()\b)", std::regex::icase),
      down(R"(\b()" + from_air + "|" + sinks + R"()\b)", std::regex::icase),
      repeated(R"(\b(upward|downward)( +\1\b)+)");
  if (!std::regex_search(remark.text, definition) && !std::regex_search(remark.text, whole_clause))
    return Said::unknown;
  const std::string ways =
      std::regex_replace(std::regex_replace(remark.text, up, "upward"), down, "downward");
  return sign_in(remark.attribute, std::regex_replace(ways, repeated, "$1"));
}

bool may_define_a_sign(const Remark& remark) {
  return has_any_of(words_of(remark.attribute), {" sign ", " positive "}) ||
         remark.has({" sign convention"}) || (remark.has({" positive "}) && names_a_sink(remark));
}

bool is_of_soot(std::span<const Remark> remarks) {
  // Soils and seas have organic carbon too, so that must begin its phrase.
  static const std::regex soot(
      "(black|elemental|brown) carbon|(^| of| primary| anthropogenic) organic carbon| (bc|oc)(fire)? ");
  // A name such as "flux_oc" yields to a label of carbon, and a comment may mention any species.
  const bool is_labelled_carbon = std::ranges::any_of(
      remarks, [](const Remark& remark) { return is_a_label(remark) && remark.has({" carbon "}); });
  const auto names_soot = [&](const Remark& remark) {
    const bool is_a_name = remark.attribute.empty() || remark.is_one_word() ||
                           is_any_of(remark.attribute, {"substance", "species", "molecule", "compound"});
    return remark.is_own && (is_a_label(remark) || (is_a_name && !is_labelled_carbon)) &&
           std::regex_search(remark.words, soot);
  };
  const auto suggests_a_gas = [](const Remark& remark) {
    return (is_a_label(remark) || remark.attribute.empty()) &&
           remark.has({"co2", "ch4", "dioxide", "monoxide", "methane", "respir", "decompos", " soil"});
  };
  return std::ranges::any_of(remarks, names_soot) && std::ranges::none_of(remarks, suggests_a_gas);
}

}  // namespace tidewright::job::flux
