#include "dataset/cf/times.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cfloat>
#include <cmath>

#include "dataset/cf/units.hpp"

namespace tidewright::dataset::cf {
namespace {

using field::Calendar;

constexpr double seconds_max = 1e14;  // either side of 1970

bool is_start(const Array& coordinate) {
  const std::string meaning = coordinate.text("standard_name");
  if (!meaning.empty()) return meaning == "forecast_reference_time";
  return has_any_of(coordinate.name,
                    {"reftime", "ref_time", "reference_time", "init_time", "initial_time"}) ||
         has_any_of(coordinate.text("long_name"), {"reference time", "initial time", "initialization time"});
}

bool is_surely_valid_time(const Array& coordinate) {
  return coordinate.text("standard_name") == "time" || coordinate.name == "valid_time";
}

// The coordinates that bear on a variable's time.
class Candidates {
 public:
  explicit Candidates(const Variable& variable) : variable_(variable) {
    const auto consider_if_it_fits = [&](const Array* other) {
      if (other->type != Type::other && fits(*other)) consider(*other);
    };
    std::ranges::for_each(variable.attached(), consider_if_it_fits);
    own_ = is_full(valid) ? valid : is_full(unmarked) ? unmarked : nullptr;
    if (own_ != nullptr && !has_any_of(variable.units_of(*own_), {" since "})) own_ = nullptr;
    // Tools often drop the `coordinates` attribute, and keep what it named.
    for (const Array& other : variable.container().arrays())
      if (is_any_of(other.name, {"time", "valid_time", "step", "forecast_period"}) || is_start(other))
        consider_if_it_fits(&other);
  }

  // Has a value for each snapshot.
  bool is_full(const Array* coordinate) const {
    const Dimension* along = variable_.dimension(time);
    return coordinate != nullptr && values_in(coordinate->shape()) == (along ? along->length : 1);
  }

  const Array* own() const { return own_; }

  const Array *valid = nullptr, *start = nullptr, *period = nullptr, *unmarked = nullptr;
  const Array* anothers = nullptr;  // a time that has been passed over, since the variable has its own

 private:
  static bool names(const Array& array, const Array& coordinate) {
    std::vector<std::string> listed;
    boost::split(listed, array.text("coordinates"), boost::is_any_of(" \t\n,"));
    return std::ranges::count(listed, coordinate.name) > 0;
  }

  // Whether more than times and their bounds lie along it.
  bool has_data(const Dimension& along) const {
    return std::ranges::any_of(variable_.container().arrays(), [&](const Array& other) {
      return spans(other, &along) && other.type != Type::other && other.name != along.name &&
             variable_.role_of(other) != time && !has_any_of(other.name, {"bnds", "bounds"});
    });
  }

  // It lies along another variable's dimension, or only variables with other times name it.
  bool is_anothers(const Array& coordinate) const {
    if (own_ == nullptr || std::ranges::count(variable_.attached(), &coordinate) > 0) return false;
    if (!coordinate.dimensions.empty())
      return std::ranges::none_of(coordinate.dimensions,
                                  [&](const Dimension& d) { return spans(variable_.array(), &d); }) &&
             (is_surely_valid_time(*own_) ||
              (!own_->dimensions.empty() &&  // an unmarked scalar may be a forecast's start
               std::ranges::any_of(coordinate.dimensions, [&](const Dimension& d) { return has_data(d); })));
    bool is_named = false;
    for (const Array& other : variable_.container().arrays()) {
      if (!names(other, coordinate)) continue;
      if (names(other, *own_) || spans(other, variable_.dimension(time))) return false;
      is_named = true;
    }
    return is_named;
  }

  // It varies along the variable's dimension of time, or not at all.
  bool fits(const Array& coordinate) const {
    const Dimension* along = variable_.dimension(time);
    return std::ranges::all_of(coordinate.dimensions,
                               [&](const Dimension& d) { return d.length == 1 || (along && d == *along); }) &&
           (is_full(&coordinate) || values_in(coordinate.shape()) == 1);
  }

  void consider(const Array& coordinate) {
    const bool is_own = &coordinate == variable_.coordinate(time);
    if (!is_own && variable_.role_of(coordinate) != time) return;
    const bool dated = has_any_of(variable_.units_of(coordinate), {" since "});
    if (!is_own && !dated && !variable_.is_forecast_period(coordinate) && coordinate.name != "time") return;
    const Array*& kind = !dated && variable_.is_forecast_period(coordinate) ? period
                         : is_start(coordinate)                             ? start
                         : is_surely_valid_time(coordinate)                 ? valid
                                                                            : unmarked;
    if ((&kind == &valid || &kind == &unmarked) && is_anothers(coordinate)) {
      anothers = &coordinate;
      return;
    }
    const bool preferred = is_full(&coordinate) && (!is_full(kind) || coordinate.name == "valid_time" ||
                                                    (is_own && kind->name != "valid_time"));
    if (kind == nullptr || preferred) kind = &coordinate;
  }

  const Variable& variable_;
  const Array* own_ = nullptr;  // the dates that the variable itself names, unless they are only starts
};

const Array* choose(const Candidates& found) {
  if (found.is_full(found.valid)) return found.valid;
  if (found.is_full(found.unmarked)) return found.unmarked;
  return found.start      ? found.start
         : found.unmarked ? found.unmarked
         : found.valid    ? found.valid
                          : found.period;
}

// An hour is no exact number of days. Undoes the rounding, so that files and jobs agree on times.
Result<std::vector<double>> seconds_in(const Variable& variable, const Array& coordinate, double unit_s,
                                       double epoch) {
  Result<std::vector<double>> values = variable.values_of(coordinate);
  TW_TRY(values);
  for (double& value : *values) {
    const double seconds = epoch + value * unit_s, whole = std::round(seconds);
    if (!(std::abs(seconds) < seconds_max))
      return variable.refuse(
          fmt::format("{} {} is millions of years away; correct the units of \"{}\" under [field.units]",
                      value, variable.units_of(coordinate), coordinate.name));
    const double slack =
        std::abs(value * unit_s) * (coordinate.type == Type::f32 ? FLT_EPSILON : 4 * DBL_EPSILON);
    value = std::abs(seconds - whole) <= std::max(slack, 1e-4) ? whole : seconds;
  }
  return values;
}

// GRIB gives dates and steps, which its reader has counted in the Gregorian calendar.
Result<> count_again(const Variable& variable, const Array& coordinate, Calendar calendar,
                     std::vector<double>& times) {
  const std::vector<double> least = coordinate.numbers("GRIB_step_min"),
                            most = coordinate.numbers("GRIB_step_max");
  for (std::size_t t = 0; t < std::min({times.size(), least.size(), most.size()}); ++t) {
    const auto start = [&](double step) { return date_at(times[t] - step, Calendar::proleptic_gregorian); };
    const auto first = seconds_since_1970(start(most[t]), calendar),
               last = seconds_since_1970(start(least[t]), calendar);
    if (!first || !last || *first + most[t] != *last + least[t])
      return variable.refuse(
          fmt::format("its messages of {} do not fit the {} calendar; correct [field] calendar",
                      to_string(start(first ? least[t] : most[t])), name_of(calendar)));
    times[t] = *first + most[t];
  }
  return {};
}

// Of units such as "hours since 2020-01-01".
std::optional<double> unit_s_of(const std::string& units) {
  return conversion(
      boost::trim_copy(std::string(units.begin(), boost::ifind_first(units, " since ").begin())), "s");
}

Result<Times> read_dates(const Variable& variable, const Array& coordinate) {
  const std::string& given = variable.request().calendar;
  const std::string name = given.empty() ? coordinate.text("calendar") : given;
  const auto calendar = name.empty() ? Calendar::standard : field::calendar_named(name);
  if (!calendar || (given.empty() && coordinate.has("month_lengths")))
    return variable.refuse(fmt::format(
        "\"{}\" is not a CF calendar; set [field] calendar to \"standard\", \"noleap\" or \"360_day\"",
        name));

  const std::string units = variable.units_of(coordinate);
  const auto since = boost::ifind_first(units, " since ");
  const auto unit_s = unit_s_of(units);
  const auto date = field::parse_date(std::string(since.end(), units.end()));
  // Programs disagree on whether these two calendars have a year 0.
  const bool doubtful =
      date && date->year < 1 && (calendar == Calendar::standard || calendar == Calendar::julian);
  const auto epoch = date && !doubtful ? seconds_since_1970(*date, *calendar) : std::nullopt;
  // The example must not give the numbers another length.
  const std::string unit = unit_s ? boost::trim_copy(std::string(units.begin(), since.begin())) : "hours";
  if (!unit_s || !epoch)
    return variable.refuse(fmt::format(
        "the units \"{}\" of \"{}\" are not seconds, minutes, hours or days since a date; give them "
        "under [field.units], such as {} = \"{} since 2020-01-01\"{}{}",
        units, coordinate.name, coordinate.name, unit, unit_s ? "" : " if it counts hours",
        values_in(coordinate.shape()) == 1 ? ", or set [field] steady = true" : ""));
  Result<std::vector<double>> seconds = seconds_in(variable, coordinate, *unit_s, *epoch);
  TW_TRY(seconds);
  if (variable.request().format == field::Format::grib && units == coordinate.text("units"))
    TW_TRY(count_again(variable, coordinate, *calendar, *seconds));
  return Times{*calendar, std::move(*seconds)};
}

Result<std::vector<double>> read_periods(const Variable& variable, const Array& period) {
  if (const std::optional<double> unit_s = conversion(variable.units_of(period), "s"))
    return seconds_in(variable, period, *unit_s, 0);
  return variable.refuse(fmt::format(
      "the units of \"{0}\" are not a time; give them under [field.units], such as {0} = \"hours\"",
      period.name));
}

bool says_forecast(const Array& array) {
  const std::vector<double> lead = array.numbers("forecast_time");
  return is_any_of(array.text("GRIB_dataType"), {"fc", "cf", "pf"}) || (!lead.empty() && lead[0] != 0);
}

// How far the first of a coordinate's dates may be from the one that was meant.
Result<double> rounding_s_of(const Variable& variable, const Array& dates) {
  constexpr double least_s = 300;  // a double may have been a float
  if (dates.type != Type::f32) return least_s;
  const Result<std::vector<double>> values = variable.values_of(dates);
  TW_TRY(values);
  const auto value = static_cast<float>(std::abs(values->front()));
  const double step = std::nextafter(value, INFINITY) - value;
  return std::max(least_s, step / 2 * unit_s_of(variable.units_of(dates)).value_or(0));
}

// The two Gregorian calendars count the same seconds since 1970.
bool are_comparable(const Times& one, const Times& other) {
  const auto counted = [](Calendar c) { return c == Calendar::proleptic_gregorian ? Calendar::standard : c; };
  return counted(one.calendar) == counted(other.calendar);
}

// A valid time that the variable does not name outranks its own, which may be a forecast's start. But nothing
// is valid before it starts, and a time that is marked as valid is no start.
Result<> check_stray(const Variable& variable, const Candidates& found, const Times& valid) {
  const auto is_named = [&](const Array* other) {
    return std::ranges::count(variable.attached(), other) > 0;
  };
  const bool lies_along_it = std::ranges::any_of(
      found.valid->dimensions, [&](const Dimension& d) { return spans(variable.array(), &d); });
  const bool is_marked = found.own() != nullptr && is_surely_valid_time(*found.own());
  const Array* dates = is_marked ? found.own() : found.unmarked;
  if (found.start || found.period || lies_along_it || is_named(found.valid) || !found.is_full(dates) ||
      !is_named(dates))
    return {};
  const Result<Times> own = read_dates(variable, *dates);
  if (!own && own.error().kind == Error::Kind::unavailable) return tl::unexpected(own.error());
  if (!own || !are_comparable(*own, valid)) return {};
  const Result<double> rounding_s = rounding_s_of(variable, *dates);
  TW_TRY(rounding_s);
  const double lead_s = valid.seconds.front() - own->seconds.front();
  if (lead_s >= -*rounding_s && (!is_marked || lead_s <= *rounding_s)) return {};
  return variable.refuse(fmt::format(
      "\"{}\" is {} its own time \"{}\", and may be another variable's; drop the one that is not its own",
      found.valid->name, lead_s < 0 ? "before" : "after", dates->name));
}

// Whoever moves a forecast's "time" or "step" may leave its valid times as they were. They then fit no
// snapshot.
Result<> check_against_start(const Variable& variable, const Candidates& found, const Times& valid) {
  const auto leads = [&](const Array* other) {
    return other != nullptr && (other == variable.coordinate(time) || other->name == "time");
  };
  const Array* start = found.start      ? found.start
                       : found.unmarked ? found.unmarked
                                        : variable.coordinate(time);
  const Request& request = variable.request();
  if (start == nullptr || leads(found.valid) || !(leads(start) || leads(found.period)) ||
      found.valid->has("bounds") ||  // the times of a mean have other sums
      request.units.contains(found.valid->name) ||
      (!request.calendar.empty() && variable.units_of(*start) != variable.units_of(*found.valid)))
    return {};
  const bool is_marked_valid = !found.start && is_surely_valid_time(*start);
  const Dimension* along = variable.dimension(time);
  const bool are_twins = spans(*start, along) && spans(*found.valid, along) && !start->has("bounds");
  if (!found.start && (is_marked_valid || !found.period) && !are_twins) return {};
  const auto unless_away = [](const Error& error) {
    return error.kind == Error::Kind::unavailable ? Result<>(tl::unexpected(error)) : Result<>();
  };
  const Result<Times> starts = read_dates(variable, *start);
  if (!starts) return unless_away(starts.error());
  const Result<std::vector<double>> periods =
      found.period ? read_periods(variable, *found.period) : std::vector{0.0};
  if (!periods) return unless_away(periods.error());
  if (!are_comparable(*starts, valid) || valid.seconds.empty()) return {};
  const Result<double> one_s = rounding_s_of(variable, *start),
                       other_s = rounding_s_of(variable, *found.valid);
  TW_TRY(one_s);
  TW_TRY(other_s);
  const double rounding_s = std::max(*one_s, *other_s);
  std::size_t equal = 0;
  for (std::size_t i = 0; i < valid.seconds.size(); ++i) {
    const double lead_s = valid.seconds[i] - starts->seconds[i % starts->seconds.size()];
    if (found.period ? std::abs(lead_s - (*periods)[i % periods->size()]) <= rounding_s
                     : !is_marked_valid && lead_s >= -rounding_s)
      return {};
    if (std::abs(lead_s) <= rounding_s) ++equal;
  }
  // Any time may be the valid one: a start keeps its mark when it is moved on to that.
  if (equal >= (found.start ? valid.seconds.size() : 1)) return {};
  // Dropping the valid time is no remedy, since the step may then be added twice.
  return variable.refuse(fmt::format(
      R"("{0}" is {1} "{2}"{3}; set both "{0}" and "{2}" to the times at which the data is valid)",
      found.valid->name, found.period || is_marked_valid ? "not" : "before", start->name,
      found.period && !is_marked_valid ? " plus \"" + found.period->name + "\"" : ""));
}

}  // namespace

const Array* time_coordinate(const Variable& variable) { return choose(Candidates(variable)); }

Result<Times> read_times(const Variable& variable) {
  const Candidates found(variable);
  const Array* coordinate = choose(found);
  Result<Times> times = read_dates(variable, *coordinate);
  TW_TRY(times);
  const bool is_full = found.is_full(coordinate);
  if (is_full && coordinate == found.valid) {
    TW_TRY(check_stray(variable, found, *times));
    TW_TRY(check_against_start(variable, found, *times));
  }
  if (is_full && (coordinate == found.valid || (coordinate == found.unmarked && found.start))) return times;

  const auto unsure = [&] {
    return variable.refuse(
        fmt::format("it is a forecast, and \"{}\" may be its start or the time at which it is valid; add a "
                    "coordinate of valid times, with the standard_name \"time\"",
                    coordinate->name));
  };
  if (found.period == nullptr) {
    if (!is_full || (coordinate == found.start && says_forecast(variable.array()))) return unsure();
    return times;
  }
  const Result<std::vector<double>> periods = read_periods(variable, *found.period);
  TW_TRY(periods);
  if (!is_full && !found.is_full(found.period)) return unsure();
  const bool along_a_dimension =
      std::ranges::any_of(variable.array().dimensions,
                          [&](const Dimension& dimension) { return spans(*found.period, &dimension); });
  const bool is_a_start = coordinate == found.start || !is_full ||
                          (along_a_dimension && coordinate->dimensions != found.period->dimensions);
  if (!is_a_start && std::ranges::any_of(*periods, std::identity{})) {
    // Another variable's time may show which it is.
    if (found.anothers == nullptr || !found.is_full(found.anothers)) return unsure();
    Result<Times> others = read_dates(variable, *found.anothers);
    TW_TRY(others);
    const double lead = others->seconds.front() - times->seconds.front();
    return lead == 0 || lead == periods->front() ? others : unsure();
  }
  std::vector<double>& seconds = times->seconds;
  if (!is_full) seconds.assign(periods->size(), double{seconds.front()});
  for (std::size_t i = 0; i < seconds.size(); ++i) seconds[i] += (*periods)[i % periods->size()];
  return times;
}

bool is_steady(const Variable& variable) {
  const Dimension* along = variable.dimension(time);
  if (variable.request().steady) return !along || along->length == 1;
  return !along && !time_coordinate(variable);
}

}  // namespace tidewright::dataset::cf
