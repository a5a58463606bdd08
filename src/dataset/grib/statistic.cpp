#include "dataset/grib/statistic.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <set>

namespace tidewright::dataset::grib {
namespace {

constexpr double missing = 255;

struct Codes {
  const char* key;
  int edition;  // or 0, for both
  std::set<double> plain;
  bool is_over_time = false;
};

const std::vector<Codes>& tables() {
  static const std::vector<Codes> all{
      // WMO 4.0: forecasts, members and what is derived from them, then those of chemicals, aerosols, tiles,
      // reforecasts and post-processing. Not probabilities, percentiles or errors.
      {"productDefinitionTemplateNumber", 2, {0,  1,  2,  3,  4,  8,  11, 12, 13, 14, 15, 40, 41, 42, 43, 44,
                                              45, 46, 47, 48, 49, 55, 59, 60, 61, 62, 63, 70, 71, 72, 73}},
      // WMO 4.3, and NCEP's and DWD's own kinds of forecast and analysis.
      {"typeOfGeneratingProcess", 2, {0,   1,   2,   3,   4,   8,   9,   10,  11,  12,
                                      13,  14,  15,  16,  17,  19,  22,  192, 193, 194,
                                      195, 196, 197, 198, 202, 203, 204, 205, 220, missing}},
      {"typeOfProcessedData", 2, {0, 1, 2, 3, 4, 5, 6, 7, 9, 10, 192, missing}},  // WMO 1.4
      {"derivedForecast", 2, {0, 1, 6, missing}},                                 // WMO 4.7: means
      {"statisticalProcess", 2, {0, missing}},                                    // WMO 4.10, over an area
      // ECMWF's types: not spreads, errors, increments, perturbations, extremes or probabilities.
      {"marsType", 0, {0,  1,  2,  3,  4,  5,  6,  9,  10, 11, 14, 17, 20, 21, 22, 25, 26, 31,
                       34, 43, 45, 47, 52, 60, 65, 70, 71, 72, 73, 74, 75, 80, 86, 89, 90, missing}},
      {"typeOfStatisticalProcessing", 2, {0, missing}, true},  // WMO 4.10
      {"timeRangeIndicator", 1, {0, 1, 2, 3, 10, 113, 123}, true}};
  return all;
}

bool is_among(const std::string& word, std::string_view words) {
  return boost::contains(fmt::format(" {} ", words), " " + boost::to_lower_copy(word) + " ");
}

// As in "area: mean where sea time: maximum (interval: 1 hr)": each method is the word after a colon.
bool are_plain_methods(const std::string& cell_methods) {
  std::string text;
  int depth = 0;
  for (const char c : cell_methods) {
    depth += c == '(' ? 1 : 0;
    text += depth > 0 ? " " : c == ':' ? ": " : std::string(1, c);
    depth -= c == ')' && depth > 0 ? 1 : 0;
  }
  std::vector<std::string> words;
  boost::split(words, text, boost::is_any_of(" \t\n,;"));
  std::erase(words, "");
  for (std::size_t w = 0; w < words.size(); ++w)
    if ((w == 0 ? words.size() == 1 : words[w - 1].ends_with(':')) && !words[w].ends_with(':') &&
        !is_among(words[w],
                  "point mean instant instantaneous inst snapshot average averaged avg ave none "
                  "interpolated linear bilinear nearest"))
      return false;
  return true;
}

}  // namespace

Statistic statistic_of(const std::function<std::vector<double>(const char*)>& values_of) {
  const double edition = values_of("edition").at(0);
  for (const Codes& codes : tables()) {
    if (codes.edition != 0 && codes.edition != edition) continue;
    for (const double code : values_of(codes.key))
      if (!codes.plain.contains(code)) return {fmt::format("{}={}", codes.key, code), codes.is_over_time};
  }
  return {};
}

std::string statistic_in_attributes(const Array& array) {
  // ecCodes's names for the codes above.
  static const std::map<std::string, std::string_view> plain{
      {"GRIB_stepType", "instant avg avgd avgfc avgua avgia avgid"},
      {"GRIB_dataType",
       "fg an ia oi 3v 4v fc cf pf cm em cl si s3 ff of bf go wem cr taem sf pa cv or fx fu sfo tpa if "
       "fcmean hcmean "
       "ga gai af cp sa ra unknown missing 0 9 10 192 255"},
      {"Grib_Statistical_Interval_Type", "average"}};
  const auto shown = [&](const std::string& name) {
    return fmt::format("{} is \"{}\"", name, array.text(name));
  };
  for (const auto& [name, words] : plain)
    if (!array.text(name).empty() && !is_among(array.text(name), words)) return shown(name);
  if (!are_plain_methods(array.text("cell_methods"))) return shown("cell_methods");
  return array.text("standard_name").ends_with(" standard_error") ? shown("standard_name") : "";
}

}  // namespace tidewright::dataset::grib
