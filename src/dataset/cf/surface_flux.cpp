#include "dataset/cf/surface_flux.hpp"

#include <boost/algorithm/string.hpp>
#include <regex>

#include "dataset/cf/means.hpp"
#include "dataset/cf/producers.hpp"
#include "dataset/cf/prose.hpp"

namespace tidewright::dataset::cf {
namespace {

// ecCodes gives the same names to ECMWF's flux, which is downward, and to NCEP's, which is upward. It also
// calls ECMWF's "surface_upward_sensible_heat_flux", so beside these names that word proves nothing.
bool has_eccodes_name(const Array& array) {
  const Words names = {"sshf", "ishf", "msshf", "avg_ishf"};
  return is_any_of(array.name.substr(0, array.name.find('@')), names) ||
         is_any_of(array.text("GRIB_shortName"), names) ||
         has_any_of(array.name, {"surface_sensible_heat_flux"});
}

// A variable may have been renamed since ecCodes described it.
bool has_eccodes_words(const Array& array) {
  return has_eccodes_name(array) || boost::contains(array.text("units"), "**") ||
         boost::icontains(array.text("long_name"), "surface sensible heat flux");
}

std::optional<bool> sign_of_heat(const Variable& variable) {
  const Array& array = variable.array();
  const bool is_grib = variable.request().format == field::Format::grib;
  std::map<bool, std::string> evidence;  // by whether it says upward
  // Users turn a converted flux round, and it keeps its centre. So outside GRIB that can only contradict.
  std::optional<bool> of_centre;
  for (const Recognised& one : producers_of(variable.container(), array)) {
    if (one->name == "WRF" && is_any_of(array.name, {"hfx", "achfx"}))
      evidence.try_emplace(true, one.evidence);
    if ((one->name == "ECMWF" && has_eccodes_name(array)) ||
        (one->name == "NCEP" && (has_eccodes_name(array) || has_any_of(array.name, {"shtfl"})))) {
      of_centre = one->name == "NCEP";
      if (is_grib) evidence.try_emplace(*of_centre, one.evidence);
    }
  }
  if (const std::string word = array.text("positive"); is_any_of(word, {"up", "down"}))
    evidence.try_emplace(is_any_of(word, {"up"}), "its attribute positive");
  const std::string name = is_grib ? "" : array.text("standard_name");
  if (name.starts_with("surface_downward_sensible_heat")) evidence.try_emplace(false, "its standard_name");
  if (name.starts_with("surface_upward_sensible_heat") && (!evidence.empty() || !has_eccodes_words(array)))
    evidence.try_emplace(true, "its standard_name");
  if (evidence.size() != 1 || (of_centre && !evidence.contains(*of_centre))) return std::nullopt;
  const auto& [is_upward, reason] = *evidence.begin();
  for (const auto& [attribute, value] : array.attributes) {
    const Said said = sign_in(attribute, value.text);
    if (said == Said::unknown || said == (is_upward ? Said::down : Said::up)) return std::nullopt;
  }
  if (!description_with(array, {is_upward ? " downward " : " upward "}).empty()) return std::nullopt;
  variable.decide({"sign of " + array.name, is_upward ? "upward" : "downward", reason});
  return is_upward;
}

// As in CAM's "Total (convective and large-scale) precipitation", or "rain, including showers".
bool names_both_parts(const std::string& words) {
  static const std::string convective = "(convective|cumulus|showers?)",
                           other = "((large|grid) ?scale|stratiform|resolved|non ?convective)",
                           joined = "( precipitation| precip| rain| rainfall)? ?(and|plus|[+&]) ?";
  static const std::regex both(convective + joined + other + "|" + other + joined + convective +
                               "| (including|includes|incl) (the )?" + convective);
  return std::regex_search(words.substr(0, 1024), both) &&
         !has_any_of(words, {" minus ", " without ", " excluding ", " not ", " removed ", " subtracted "});
}

// WRF's RAINNC is a "total grid scale precipitation", so a word for one part overrules one for the whole.
bool is_all_rain(const Array& array) {
  const std::string standard_name = array.text("standard_name");
  const std::string words = words_of(array.name + " " + standard_name + " " + array.text("long_name") + " " +
                                     array.text("description"));
  if (names_both_parts(words)) return true;
  if (has_any_of(words, {"convective", "cumulus", "shower", "scale", "stratiform", "resolved"})) return false;
  return has_any_of(words, {" total precip", " total rain"}) ||
         is_any_of(standard_name, {"precipitation_flux", "precipitation_amount", "lwe_precipitation_rate",
                                   "lwe_thickness_of_precipitation_amount", "rainfall_flux", "rainfall_rate",
                                   "rainfall_amount", "thickness_of_rainfall_amount"}) ||
         is_any_of(
             array.name.substr(0, array.name.find('@')),
             {"tp", "mtpr", "tprate", "avg_tprate", "pr", "prate", "apcp", "prect", "prectot", "tot_prec"});
}

// A mean is dated by its middle, unless time_coordinate has kept a label that is an end of its bounds.
std::vector<double> periods_of_means(const Variable& variable, const Times& times) {
  const auto are_labelled_by = [&](double Times::Bounds::*end) {
    return times.are_named && !were_times_shifted(variable) &&
           std::ranges::equal(times.means, times.seconds, [&](const Times::Bounds& period, double label) {
             return std::abs(period.*end - label) <= 1 + times.rounding_s;
           });
  };
  std::vector<double> periods(times.seconds.size(), -INFINITY);
  if (are_labelled_by(&Times::Bounds::end)) {
    for (std::size_t t = 0; t < periods.size(); ++t)
      periods[t] = std::round(times.means[t].end - times.means[t].begin);
  } else if (are_labelled_by(&Times::Bounds::begin)) {
    variable.decide({"periods of " + variable.array().name, "end after their times", "its bounds"});
    std::ranges::fill(periods, NAN);
  }
  return periods;
}

std::vector<double> periods_of(const Variable& variable, const Times& times) {
  const Array& array = variable.array();
  std::vector<double> unknown(times.seconds.size(), NAN);
  if (variable.request().format == field::Format::grib) {
    const std::vector<double> lengths =
        array.numbers(array.has("GRIB_sum_lengths") ? "GRIB_sum_lengths" : "GRIB_mean_lengths");
    return lengths.empty() || lengths.size() == unknown.size() ? lengths : unknown;
  }
  if (!times.means.empty()) return periods_of_means(variable, times);
  if (boost::istarts_with(array.text("GRIB_stepType"), "avg") || array.has("Grib_Statistical_Interval_Type"))
    return unknown;
  const Array* dates = time_coordinate(variable);
  const std::string methods = boost::erase_all_copy(array.text("cell_methods"), " ");
  if (!dates || !(has_any_of(methods, {"time:sum"}) || boost::contains(methods, dates->name + ":sum")))
    return {};
  // A forecast's first sum is over no time.
  const Result<Times> bounded = read_labels_and_bounds(variable, /*may_be_empty=*/true);
  if (!bounded || bounded->means.size() != unknown.size()) return unknown;
  std::vector<double> periods;
  for (std::size_t t = 0; t < unknown.size(); ++t) {
    const auto [begin, end] = bounded->means[t];
    if (begin < end && end > times.seconds[t] + 1 + times.rounding_s)
      variable.decide({"periods of " + array.name, "end after their times", "its bounds"});
    // A period of 0 would stand for a value at its own time, which no sum is.
    const bool is_known = begin < end && std::abs(end - times.seconds[t]) <= 1 + times.rounding_s;
    periods.push_back(is_known ? std::round(end - begin) : NAN);
  }
  return periods;
}

}  // namespace

SurfaceFlux read_surface_flux(const Variable& variable, const Times& times) {
  const Array& array = variable.array();
  if (std::ranges::count(variable.request().scalars, array.name) == 0) return {};
  const std::string units = variable.units_of(array);
  const bool may_be_heat = has_any_of(units, {"w", "j"}) && has_any_of(units, {"m"});
  return {may_be_heat ? sign_of_heat(variable) : std::nullopt, periods_of(variable, times),
          !times.means.empty() && variable.request().format != field::Format::grib, is_all_rain(array)};
}

}  // namespace tidewright::dataset::cf
