#include "dataset/cf/means.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <regex>

#include "dataset/cf/producers.hpp"
#include "dataset/cf/prose.hpp"
#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

using field::Calendar;

constexpr double day_s = 86'400;

bool is_wind(const Variable& variable) {
  return std::ranges::count(variable.request().wind, variable.array().name) > 0;
}

// As cfgrib and THREDDS say so. GRIB labels a mean by one end of its period.
bool was_a_mean_in_grib(const Array& array) {
  return boost::istarts_with(array.text("GRIB_stepType"), "avg") ||
         is_any_of(array.text("Grib_Statistical_Interval_Type"), {"average"});
}

// Several dimensions may share a method, as in "time: area: mean". NOAA's reanalyses give a `statistic`.
bool is_mean(const Variable& variable, const Array& dates) {
  if (was_a_mean_in_grib(variable.array()) || is_any_of(variable.array().text("statistic"), {"mean"}))
    return true;
  static const std::regex entry(R"(((?:\w+ *: *)+)(?:mean|average|avg))", std::regex::icase);
  const std::string methods = variable.array().text("cell_methods").substr(0, 1024);
  return std::any_of(std::sregex_iterator(methods.begin(), methods.end(), entry), std::sregex_iterator(),
                     [&](const std::smatch& found) {
                       const std::string names = " " + boost::erase_all_copy(found.str(1), " ");
                       return has_any_of(names, {"time:"}) ||
                              boost::contains(names, " " + dates.name + ":") ||
                              boost::contains(names, ":" + dates.name + ":");
                     });
}

// A word for a mean and one for a time, in any order. A mean over something else, as a "zonal mean", is none.
bool speaks_of_a_mean_over_time(const std::string& words) {
  static const std::string
      mean = "(means?|averages?|averaged|averaging|avg|ave)",
      time = R"((time|temporal|temporally|daily|pentad|seasonal|annual|annually|\d+-?(h|d|mins?))"
             R"(|\d*-?(minute|hour|hr|day|week|month|year)(s|ly)?))",
      other =
          "(ensemble|ens|member|model|zonal|meridional|vertical|depth|layer|level|column|area|spatial|"
          "horizontal|global|grid|gridbox|box|cell|tile|lagrangian|eulerian|reynolds)(s|ly)?";
  static const std::regex any_mean(" " + mean + " "), any_time(" " + time + " "),
      over_time(" " + time + " " + mean + " "),
      over_other(" ((" + other + "|no|not)( weighted)? " + mean + "|mean sea|" + mean +
                 R"( (over|of|across|in) ((the|all|each|a|\d+) )*)" + other +
                 "(?! wind| velocity| current))(?= )");
  const std::string rest = std::regex_replace(words, over_other, "");
  return std::regex_search(words, over_time) ||
         (std::regex_search(rest, any_mean) && std::regex_search(rest, any_time));
}

// The attribute that calls it a mean over time. Empty if none does, or if its cell_methods speak of time
// themselves.
std::string attribute_calling_it_a_mean(const Array& array, const Array& dates) {
  if (has_any_of(boost::erase_all_copy(array.text("cell_methods"), " "), {"time:", dates.name + ":"}))
    return {};
  for (const char* attribute : descriptions)
    if (speaks_of_a_mean_over_time(words_of(array.text(attribute).substr(0, 1024)))) return attribute;
  return {};
}

// xarray may give bounds other units than their times, or leave them in the calendar `own`. Nothing if they
// cannot be read so.
std::vector<Times::Bounds> periods_in(const std::string& units, Calendar own,
                                      const std::vector<double>& pairs, Calendar calendar) {
  const auto unit_s = unit_s_of(units);
  const auto date = field::parse_date(std::string(boost::ifind_first(units, " since ").end(), units.end()));
  const auto epoch = date ? seconds_since_1970(*date, own) : std::nullopt;
  if (!unit_s || !epoch) return {};
  const auto moment = [&](double value) -> double {
    const double seconds = *epoch + value * *unit_s;
    if (!(std::abs(seconds) < seconds_max)) return NAN;
    if (own == calendar) return seconds;
    return seconds_since_1970(date_at(std::round(seconds), own), calendar).value_or(NAN);
  };
  std::vector<Times::Bounds> all;
  for (std::size_t n = 0; n < pairs.size(); n += 2) {
    all.push_back({moment(pairs[n]), moment(pairs[n + 1])});
    if (std::isnan(all.back().begin + all.back().end)) return {};
  }
  return all;
}

// Nothing if the bounds make no sense.
Result<std::vector<Times::Bounds>> read_periods(const Variable& variable, const Array& dates,
                                                const Array& bounds, const Times& times) {
  Result<std::vector<double>> pairs = pairs_in(variable, bounds, variable.dimension(time));
  TW_TRY(pairs);
  if (pairs->empty()) return {};
  for (std::size_t n = 0; n < pairs->size(); n += 2)
    if ((*pairs)[n] > (*pairs)[n + 1]) std::swap((*pairs)[n], (*pairs)[n + 1]);
  const std::string units = bounds.has("units") ? bounds.text("units") : dates.text("units");
  if (const auto own = field::calendar_named(bounds.text("calendar"));
      own && bounds.has("calendar") &&
      counted(*own) != counted(field::calendar_named(dates.text("calendar")).value_or(times.calendar)))
    return periods_in(units, *own, *pairs, times.calendar);
  std::vector<Times::Bounds> periods;
  if (units != dates.text("units")) periods = periods_in(units, times.calendar, *pairs, times.calendar);
  // CDO changes the numbers of both, and the units of the times alone.
  const auto encloses = [slack_s = 1 + times.rounding_s](const Times::Bounds& period, double label) {
    return period.begin - slack_s <= label && label <= period.end + slack_s;
  };
  if (std::ranges::equal(periods, times.seconds, encloses)) return periods;
  const Result<std::vector<double>> labels = variable.values_of(dates);
  TW_TRY(labels);
  const double unit_s = unit_s_of(variable.units_of(dates)).value_or(0);
  std::vector<Times::Bounds> alike;
  for (std::size_t t = 0; t < times.seconds.size(); ++t) {
    const auto moment = [&](std::size_t end) {
      return times.seconds[t] + ((*pairs)[2 * t + end] - (*labels)[t]) * unit_s;
    };
    alike.push_back({moment(0), moment(1)});
  }
  return periods.empty() || std::ranges::equal(alike, times.seconds, encloses) ? alike : periods;
}

enum class Place { middle, end, elsewhere };

// Where a label lies in its period.
Place place_of(double label, const Times::Bounds& period, const Times& times) {
  const auto [begin, end] = period;
  if (!(std::abs(begin) < seconds_max && std::abs(end) < seconds_max)) return Place::elsewhere;
  const double length = end - begin, off = std::abs(label - (begin + end) / 2),
               slack_s = std::min(0.01 * length, 3600.0) + 1 + 2 * times.rounding_s;
  if (off <= slack_s) return Place::middle;
  if (off > length / 2 + slack_s) return Place::elsewhere;
  const bool is_an_end = off >= length / 2 - slack_s;
  const double year_s = day_s * (times.calendar == Calendar::days_360   ? 360
                                 : times.calendar == Calendar::noleap   ? 365
                                 : times.calendar == Calendar::all_leap ? 366
                                                                        : 365.25);
  // The bounds of a climatology reach from its first year to its last, and its label is in any one of them.
  if (length > year_s + 2 * day_s)
    return !is_an_end && std::abs(std::remainder(2 * off, year_s)) <= 4 * day_s ? Place::middle
                                                                                : Place::elsewhere;
  if (is_an_end) return Place::end;
  // The middle of whole months is often given as a round date, such as the 15th.
  const auto begins_a_month = [&](double moment) {
    return date_at(std::round(moment), times.calendar).day == 1 &&
           date_at(std::round(moment) - 1, times.calendar).day != 1;
  };
  return off <= 2 * day_s && begins_a_month(begin) && begins_a_month(end) ? Place::middle : Place::elsewhere;
}

// By how much `cdo shifttime` has moved the times, if it has; NaN if that is not known. It moves the bounds
// with the labels, even where it was meant to put the labels right.
std::optional<double> shift_of(const Container& container) {
  static const std::regex shift(R"(^shifttime,([-+]?\d{1,9})([a-z]{1,9}))");
  const std::string history = Array{.attributes = container.attributes()}.text("history");
  const std::size_t at = history.find("shifttime");
  if (at == history.npos) return std::nullopt;
  const std::string command = history.substr(at, 32);
  std::smatch parts;
  if (at != history.rfind("shifttime") || !std::regex_search(command, parts, shift)) return NAN;
  return std::stod(parts.str(1)) * conversion(parts.str(2), "s").value_or(NAN);
}

// A scalar in GRIB can have no lag, so it keeps its labels until the wind is known to be a mean too.
Result<> date_gribs_means(const Variable& variable, Times& times) {
  times.are_named |= variable.request().time_coordinate == std::vector<std::string>{"time"};
  const std::vector<double> lengths = variable.array().numbers("GRIB_mean_lengths");
  if (times.are_named || lengths.size() != times.seconds.size()) return {};
  if (const auto unknown = std::ranges::find_if(lengths, [](double length) { return std::isnan(length); });
      unknown != lengths.end()) {
    if (!is_wind(variable)) return {};
    return variable.refuse(fmt::format(
        R"(it is a mean, and its messages of {} do not give one period whose middle would date it; to take )"
        R"(their own dates, which are usually an end of the period, set [field] time_coordinate = "time")",
        to_string(date_at(times.seconds[unknown - lengths.begin()], times.calendar))));
  }
  for (std::size_t t = 0; t < lengths.size(); ++t)
    times.means.push_back({times.seconds[t] - lengths[t], times.seconds[t]});
  if (!is_wind(variable)) return {};
  std::ranges::transform(times.means, times.seconds.begin(), &Times::Bounds::middle);
  times.centred = "time";
  return {};
}

// Prose settles nothing, but with bounds that end at the labels it leaves their meaning in doubt.
Result<> check_not_a_mean_by_its_ends(const Variable& variable, const Array& dates, const Array& bounds,
                                      const Times& times, const std::string& attribute) {
  const Result<std::vector<Times::Bounds>> periods = read_periods(variable, dates, bounds, times);
  TW_TRY(periods);
  for (std::size_t t = 0; t < periods->size(); ++t) {
    if (place_of(times.seconds[t], (*periods)[t], times) != Place::end) continue;
    return variable.refuse(fmt::format(
        R"(its {} calls it a mean, and "{}" labels it by an end of its bounds, but it has no cell_methods for time; )"
        R"(if it is a mean over those bounds, set [field] time_coordinate = "{}", and if it holds at its labels, )"
        R"(set [field] time_coordinate = "{}")",
        attribute, dates.name, bounds.name, dates.name));
  }
  return {};
}

}  // namespace

const Array* bounds_of(const Variable& variable, const Array& coordinate) {
  const Array* bounds = variable.container().find(coordinate.text("bounds"));
  for (const char* ending : {"_bnds", "_bounds", "_bound"})
    if (bounds == nullptr && !coordinate.has("bounds"))
      bounds = variable.container().find(coordinate.name + ending);
  return bounds && bounds->type != Type::other && bounds->refusal.empty() ? bounds : nullptr;
}

Result<std::vector<double>> pairs_in(const Variable& variable, const Array& bounds, const Dimension* along) {
  constexpr std::uint64_t values_max = 1 << 18;
  const auto& dimensions = bounds.dimensions;
  const std::size_t count_along = along ? along->length : 1;
  const auto is_pair = [&](const Dimension& d) { return d.length == 2 && !spans(variable.array(), &d); };
  const auto pair = std::ranges::find_if(dimensions, is_pair) - dimensions.begin(),
             record = along ? std::ranges::find(dimensions, *along) - dimensions.begin() : -1;
  if (std::ranges::count_if(dimensions, is_pair) != 1 || values_in(bounds.shape()) == 0 ||
      (record == std::ssize(dimensions) && count_along > 1))
    return {};
  Shape count = bounds.shape(), start(count.size());
  std::size_t to_end = 1, to_next = 1;
  for (std::ptrdiff_t d = 0; d < std::ssize(count); ++d) {
    if (d != pair && d != record && values_in(count) > values_max) start[d] = std::exchange(count[d], 1) / 2;
    if (d > pair) to_end *= count[d];
    if (d > record) to_next *= count[d];
  }
  const Result<std::vector<double>> values = variable.exact_box_of(bounds, start, count);
  if (!values && values.error().kind == Error::Kind::unavailable) return values;
  std::vector<double> pairs(2 * count_along, NAN);
  for (std::size_t n = 0; values && n < values->size(); ++n) {
    const double value = (*values)[n];
    if (!(std::abs(value) < 9e18)) continue;  // NumPy's "not a time" too
    const double before = std::exchange(pairs[2 * (n / to_next % count_along) + n / to_end % 2], value);
    if (!std::isnan(before) && before != value) return {};
  }
  if (std::ranges::any_of(pairs, [](double value) { return std::isnan(value); })) return {};
  return pairs;
}

Result<Times> read_labels_and_bounds(const Variable& variable, bool may_be_empty) {
  const Array& dates = *time_coordinate(variable);
  Result<Times> times = read_times(variable, /*as_labelled=*/true);
  const Array* bounds = bounds_of(variable, dates);
  if (!times || !bounds) return times;
  Result<std::vector<Times::Bounds>> periods = read_periods(variable, dates, *bounds, *times);
  TW_TRY(periods);
  const auto encloses = [&, slack_s = 1 + times->rounding_s](const Times::Bounds& period, double label) {
    return period.begin - slack_s <= label && label <= period.end + slack_s &&
           (period.begin < period.end || may_be_empty) &&
           std::abs(period.begin) + std::abs(period.end) < seconds_max;
  };
  if (!std::ranges::equal(*periods, times->seconds, encloses))
    return variable.refuse(
        fmt::format(R"("{}" does not give each of its times a period that holds it; correct or remove it)",
                    bounds->name));
  times->means = std::move(*periods);
  return times;
}

bool were_times_shifted(const Variable& variable) { return shift_of(variable.container()).has_value(); }

Result<> check_not_gribs_mean(const Variable& variable, const Times& times, const std::string& line) {
  if (times.are_named || !times.means.empty() || !is_wind(variable) || !was_a_mean_in_grib(variable.array()))
    return {};
  return variable.refuse(
      fmt::format("it is a mean, which GRIB dates by an end of its period, and its times have no bounds; "
                  "give them bounds, "
                  "or once they are the middles of the periods, set {}",
                  line));
}

Result<> date_means(const Variable& variable, const Array& dates, Times& times) {
  const Request& request = variable.request();
  if (request.format == field::Format::grib) return date_gribs_means(variable, times);
  const Array* bounds = bounds_of(variable, dates);
  const bool is_by_bounds = bounds && request.time_coordinate == std::vector{bounds->name};
  const bool is_by_labels = times.are_named;
  times.are_named |= is_by_bounds;
  if (!is_mean(variable, dates) && !(is_by_bounds && is_wind(variable))) {
    const std::string attribute = bounds ? attribute_calling_it_a_mean(variable.array(), dates) : "";
    if (attribute.empty()) return {};
    if (!times.are_named) return check_not_a_mean_by_its_ends(variable, dates, *bounds, times, attribute);
  }
  if (bounds) {
    Result<std::vector<Times::Bounds>> periods = read_periods(variable, dates, *bounds, times);
    TW_TRY(periods);
    times.means = std::move(*periods);
  }
  if (is_by_labels) return {};
  const std::string by_labels = fmt::format(R"([field] time_coordinate = "{}")", dates.name);
  if (times.means.empty()) {
    if (is_by_bounds)
      return variable.refuse(fmt::format(R"("{}" does not give each of its times a beginning and an end; )"
                                         "correct [field] time_coordinate",
                                         bounds->name));
    for (const Recognised& one : producers_of(variable.container(), variable.array()))
      if (one->dates_means_by_their_end)
        return variable.refuse(fmt::format(
            R"(it is a mean, which {} dates by its end, but {}; keep the model's own, out of any arithmetic or )"
            R"(mask, or once "{}" holds the middles of the periods, set {})",
            one->name,
            !bounds && dates.has("bounds") ? "the bounds of its times were dropped"
                                           : "its times have no bounds that can be used",
            dates.name, by_labels));
    return {};
  }
  const std::optional<double> shift_s = shift_of(variable.container());
  for (std::size_t t = 0; t < times.means.size(); ++t) {
    const Times::Bounds& period = times.means[t];
    const Place place = place_of(times.seconds[t], period, times);
    const double middle = period.middle();
    if (place == Place::middle && !is_by_bounds) continue;
    // Means that were shifted and then averaged: with the shift undone, the bounds agree with the labels.
    if (place == Place::elsewhere && !is_by_bounds && shift_s &&
        std::abs(middle - *shift_s - times.seconds[t]) <= 1 + times.rounding_s)
      continue;
    if (!(std::abs(middle) < seconds_max) || (!is_by_bounds && (place == Place::elsewhere || shift_s))) {
      const auto text = [&](double moment) {
        return std::abs(moment) < seconds_max ? to_string(date_at(moment, times.calendar)) : "no date";
      };
      return variable.refuse(fmt::format(
          R"(it is a mean that "{}" dates at {}, but the middle of its bounds is {}{}; if the labels are the )"
          R"(middles of the periods, set {}, and if the bounds are right, set [field] time_coordinate = "{}")",
          dates.name, text(times.seconds[t]), text(middle),
          shift_s ? ", and the history has `cdo shifttime`, which moves both" : "", by_labels, bounds->name));
    }
    if (std::exchange(times.seconds[t], middle) != middle) times.centred = dates.name;
  }
  return {};
}

}  // namespace tidewright::dataset::cf
