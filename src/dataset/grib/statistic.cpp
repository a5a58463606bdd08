#include "dataset/grib/statistic.hpp"

#include <fmt/format.h>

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
      {"typeOfProcessedData", 2, {0, 1, 2, 3, 4, 5, 6, 7, 192, missing}},  // WMO 1.4
      {"derivedForecast", 2, {0, 1, 6, missing}},                          // WMO 4.7: means
      {"statisticalProcess", 2, {0, missing}},                             // WMO 4.10, over an area
      // ECMWF's types: not spreads, errors, increments, perturbations, extremes or probabilities.
      {"marsType", 0, {0,  1,  2,  3,  4,  5,  6,  9,  10, 11, 14, 17, 20, 21, 22, 25, 26, 31,
                       34, 43, 45, 47, 52, 60, 65, 70, 71, 72, 73, 74, 75, 80, 86, 89, 90, missing}},
      {"typeOfStatisticalProcessing", 2, {0, missing}, true},  // WMO 4.10
      {"timeRangeIndicator", 1, {0, 1, 2, 3, 10, 113, 123}, true}};
  return all;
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

}  // namespace tidewright::dataset::grib
