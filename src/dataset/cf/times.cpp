#include "dataset/cf/times.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <cfloat>
#include <cmath>

#include "dataset/cf/means.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/cf/verdict.hpp"

namespace tidewright::dataset::cf {
namespace {

using field::Calendar;

bool is_called_a_start(const Array& coordinate) {
  return has_any_of(coordinate.name,
                    {"reftime", "ref_time", "reference_time", "init_time", "initial_time"}) ||
         has_any_of(coordinate.text("long_name"), {"reference time", "initial time", "initialization time"});
}

bool is_start(const Array& coordinate) {
  const std::string meaning = coordinate.text("standard_name");
  return meaning.empty() ? is_called_a_start(coordinate) : meaning == "forecast_reference_time";
}

bool is_surely_valid_time(const Array& coordinate) {
  return coordinate.text("standard_name") == "time" || coordinate.name == "valid_time";
}

// One way to date a variable's snapshots.
struct Reading {
  const Array* dates = nullptr;
  const Array* period = nullptr;  // if it has one, the dates are a forecast's starts

  std::string text() const {
    return period ? fmt::format(R"("{}" plus "{}")", dates->name, period->name)
                  : fmt::format("\"{}\"", dates->name);
  }
  std::string line() const {
    return "[field] time_coordinate = " +
           (period ? fmt::format(R"(["{}", "{}"])", dates->name, period->name) : text());
  }
};

// The coordinates that bear on a variable's time.
class Candidates {
 public:
  explicit Candidates(const Variable& variable) : variable_(variable) {
    for (const Array* other : variable.attached()) consider(*other);
    if (const std::vector<const Array*> named = claims(); !named.empty() && is_dated(*named[0]))
      own_ = named[0];
    // Tools often drop the `coordinates` attribute, and keep what it named.
    for (const Array& other : variable.container().arrays())
      if (!is_attached(&other) &&
          (is_any_of(other.name, {"time", "valid_time", "step", "forecast_period"}) || is_start(other)))
        consider(other);
    if (dates_.empty() && start_ == nullptr)
      for (const Array& other : variable.container().arrays())
        if (is_the_files_time(other)) consider(other);
  }

  bool is_attached(const Array* other) const { return std::ranges::count(variable_.attached(), other) > 0; }

  // Has a value for each snapshot.
  bool is_full(const Array* coordinate) const {
    const Dimension* along = variable_.dimension(time);
    return coordinate != nullptr && values_in(coordinate->shape()) == (along ? along->length : 1);
  }

  // Those that may be the valid times, the most exact first. A date with no mark, such as the end of a mean,
  // does not rival the variable's own.
  std::vector<const Array*> claims() const {
    const auto rank = [&](const Array* each) {
      const bool is_own = each == variable_.coordinate(time);
      if (is_surely_valid_time(*each)) return each->name == "valid_time" ? 0 : is_own ? 1 : 2;
      return is_own ? 3 : each->name == "time" ? 4 : 5;
    };
    const bool has_own = std::ranges::any_of(dates_, [&](const Array* each) {
      return is_full(each) && is_attached(each) && is_dated(*each) && rank(each) < 5;
    });
    std::vector<const Array*> all;
    for (const Array* each : dates_)
      if (is_full(each) && (rank(each) < 5 || !has_own)) all.push_back(each);
    std::ranges::stable_sort(all, {}, rank);
    return all;
  }

  // A forecast's start. Beside many steps, a single date is one.
  const Array* start() const {
    if (start_ != nullptr || !is_full(period_)) return start_;
    const bool has_claims = !claims().empty();
    for (const Array* each : dates_)
      if (!is_full(each) && !(has_claims && is_surely_valid_time(*each))) return each;
    return nullptr;
  }

  const Array* period() const { return period_; }

  // A duration that the variable names, and that nothing marks as a step or as anything else.
  const Array* unmarked_duration() const {
    for (const Array* other : variable_.attached())
      if (fits(*other) && !other->has("standard_name") && conversion(variable_.units_of(*other), "s"))
        return other;
    return nullptr;
  }

  // What the job names, if this variable has it.
  std::optional<Reading> chosen() const {
    std::vector<const Array*> named;
    for (const std::string& name : variable_.request().time_coordinate) {
      named.push_back(variable_.container().find(name));
      if (named.back() == nullptr || !fits(*named.back())) return std::nullopt;
    }
    if (std::ranges::none_of(named, [&](const Array* each) { return is_full(each); }) ||
        (named.size() == 1 && is_anothers(*named[0])))
      return std::nullopt;
    return Reading{named[0], named.size() > 1 ? named[1] : nullptr};
  }

  const Array* any() const {
    if (const std::optional<Reading> reading = chosen()) return reading->dates;
    if (const std::vector<const Array*> all = claims(); !all.empty()) return all[0];
    return start_ ? start_ : !dates_.empty() ? dates_[0] : period_;
  }

 private:
  static bool names(const std::string& list, const Array& coordinate) {
    std::vector<std::string> listed;
    boost::split(listed, list, boost::is_any_of(" \t\n,"));
    return std::ranges::count(listed, coordinate.name) > 0;
  }

  bool is_dated(const Array& coordinate) const {
    return has_any_of(variable_.units_of(coordinate), {" since "});
  }

  // A scalar that the file's own `coordinates` names, as xarray writes it, or that is marked and no one's.
  bool is_the_files_time(const Array& other) const {
    if (!other.dimensions.empty() || !is_dated(other)) return false;
    const Container& file = variable_.container();
    const auto list = file.attributes().find("coordinates");
    return (list != file.attributes().end() && names(list->second.text, other)) ||
           (is_surely_valid_time(other) && std::ranges::none_of(file.arrays(), [&](const Array& each) {
              return names(each.text("coordinates"), other);
            }));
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
    if (own_ == nullptr || is_attached(&coordinate)) return false;
    if (!coordinate.dimensions.empty())
      return std::ranges::none_of(coordinate.dimensions,
                                  [&](const Dimension& d) { return spans(variable_.array(), &d); }) &&
             (is_surely_valid_time(*own_) ||
              (!own_->dimensions.empty() &&  // an unmarked scalar may be a forecast's start
               std::ranges::any_of(coordinate.dimensions, [&](const Dimension& d) { return has_data(d); })));
    bool is_named = false;
    for (const Array& other : variable_.container().arrays()) {
      if (!names(other.text("coordinates"), coordinate)) continue;
      if (names(other.text("coordinates"), *own_) || spans(other, variable_.dimension(time))) return false;
      is_named = true;
    }
    return is_named;
  }

  // It varies along the variable's dimension of time, or not at all.
  bool fits(const Array& coordinate) const {
    const Dimension* along = variable_.dimension(time);
    return coordinate.type != Type::other &&
           std::ranges::all_of(coordinate.dimensions,
                               [&](const Dimension& d) { return d.length == 1 || (along && d == *along); }) &&
           (is_full(&coordinate) || values_in(coordinate.shape()) == 1);
  }

  void consider(const Array& coordinate) {
    const bool is_own = &coordinate == variable_.coordinate(time);
    if (!fits(coordinate) || (!is_own && variable_.role_of(coordinate) != time)) return;
    const bool is_period = !is_dated(coordinate) && variable_.is_forecast_period(coordinate);
    if (!is_own && !is_dated(coordinate) && !is_period && coordinate.name != "time") return;
    if (is_period || is_start(coordinate)) {
      const Array*& kind = is_period ? period_ : start_;
      if (kind == nullptr || (is_full(&coordinate) && (!is_full(kind) || is_own))) kind = &coordinate;
    } else if (!is_anothers(coordinate)) {
      dates_.push_back(&coordinate);
    }
  }

  const Variable& variable_;
  std::vector<const Array*> dates_;  // that are not marked as starts
  const Array *start_ = nullptr, *period_ = nullptr;
  const Array* own_ = nullptr;  // the dates that the variable itself names, unless they are only starts
};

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
    const auto stored = static_cast<float>(value);
    value = std::abs(seconds - whole) <= std::max(slack, 1e-4) ? whole : seconds;
    // Of all the times that give this float, a round one was meant.
    for (const double round_s : {60, 300, 3600})
      if (const double meant = round_s * std::round(seconds / round_s);
          coordinate.type == Type::f32 && round_s > 2 * slack &&
          static_cast<float>((meant - epoch) / unit_s) == stored)
        value = meant;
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

// The job's key, or else any attribute that names one: CF's, or such as GFDL's calendar_type.
Result<Calendar> read_calendar(const Variable& variable, const Array& coordinate) {
  const std::string& given = variable.request().calendar;
  std::string name = given.empty() ? coordinate.text("calendar") : given;
  Verdict<Calendar> verdict;
  if (!given.empty())
    verdict.hear_key(field::calendar_named(given).value_or(Calendar::standard), "[field] calendar");
  for (const auto& [attribute, other] : coordinate.attributes) {
    if (!is_any_of(attribute, {"calendar", "calendar_type", "time_calendar"})) continue;
    if (name.empty()) name = other.text;
    if (const auto named = field::calendar_named(other.text))
      verdict.hear_evidence(counted(*named), attribute);
  }
  const auto name_in = [&](const std::string& attribute) {
    return name_of(field::calendar_named(coordinate.text(attribute)).value_or(Calendar::standard));
  };
  if (const auto conflict = verdict.conflict())
    return variable.refuse(fmt::format(
        R"("{}" has two calendars, one of them in its {}; set [field] calendar = "{}" or [field] calendar = "{}")",
        coordinate.name, conflict->other.source, name_in(conflict->first.source),
        name_in(conflict->other.source)));
  const auto& of_file = variable.container().attributes();
  if (name.empty() && of_file.contains("calendar") &&
      !is_any_of(of_file.at("calendar").text, {"none", "unknown", "n/a"}))
    name = of_file.at("calendar").text;
  const auto calendar = name.empty() ? Calendar::standard : field::calendar_named(name);
  if (calendar && !(given.empty() && coordinate.has("month_lengths"))) return *calendar;
  return variable.refuse(fmt::format(
      R"("{}" is not a CF calendar; set [field] calendar to "standard" (Julian before 1582), "proleptic_gregorian", )"
      R"("julian", "noleap", "all_leap" or "360_day")",
      name));
}

Result<Times> read_dates(const Variable& variable, const Array& coordinate) {
  const Result<Calendar> calendar = read_calendar(variable, coordinate);
  TW_TRY(calendar);
  const std::string units = variable.units_of(coordinate);
  const auto since = boost::ifind_first(units, " since ");
  const auto unit_s = unit_s_of(units);
  const auto date = field::parse_date(std::string(since.end(), units.end()));
  // Programs disagree on whether these two calendars have a year 0.
  const bool doubtful =
      date && date->year < 1 && (calendar == Calendar::standard || calendar == Calendar::julian);
  if (doubtful && unit_s)
    return variable.refuse(fmt::format(
        R"(the units "{}" of "{}" count from before the year 1, and programs disagree on whether the {} calendar has )"
        R"(a year 0; set [field] calendar = "proleptic_gregorian", which has one, or the model's own, such as "noleap", )"
        "or give another date under [field.units]",
        units, coordinate.name, name_of(*calendar)));
  const auto epoch = date ? seconds_since_1970(*date, *calendar) : std::nullopt;
  // The example must not give the numbers another length.
  const std::string unit = unit_s ? boost::trim_copy(std::string(units.begin(), since.begin())) : "hours";
  if (!unit_s || !epoch)
    return variable.refuse(fmt::format(
        "the units \"{}\" of \"{}\" are not seconds, minutes, hours or days since a date; give them "
        "under [field.units], such as {} = \"{} since 2020-01-01\"{}{}",
        units, coordinate.name, coordinate.name, unit, unit_s ? "" : " if it counts hours",
        values_in(coordinate.shape()) == 1 ? ", or set [field] steady = true" : ""));
  const double epoch_s = epoch.value_or(0);
  Result<std::vector<double>> seconds = seconds_in(variable, coordinate, *unit_s, epoch_s);
  TW_TRY(seconds);
  if (variable.request().format == field::Format::grib && units == coordinate.text("units"))
    TW_TRY(count_again(variable, coordinate, *calendar, *seconds));
  double furthest_s = 0;
  for (const double moment : *seconds) furthest_s = std::max(furthest_s, std::abs(moment - epoch_s));
  return Times{*calendar, std::move(*seconds),
               coordinate.type == Type::f32 ? furthest_s * FLT_EPSILON / 2 : 0};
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

Result<Times> read(const Variable& variable, const Reading& reading) {
  Result<Times> times = read_dates(variable, *reading.dates);
  if (!times || reading.period == nullptr) return times;
  const Result<std::vector<double>> periods = read_periods(variable, *reading.period);
  TW_TRY(periods);
  std::vector<double>& seconds = times->seconds;
  if (seconds.size() == 1) seconds.assign(periods->size(), double{seconds.front()});
  for (std::size_t i = 0; i < seconds.size(); ++i) seconds[i] += (*periods)[i % periods->size()];
  return times;
}

// What cannot be read as times contradicts nothing.
Result<std::optional<Times>> read_if_sound(const Variable& variable, const Reading& reading) {
  Result<Times> times = read(variable, reading);
  if (!times && times.error().kind == Error::Kind::unavailable) return tl::unexpected(times.error());
  return times ? std::optional(std::move(*times)) : std::nullopt;
}

// The first snapshot at which `other` is later than `valid`, or unless that is allowed, earlier.
std::optional<std::size_t> first_difference(const Times& valid, const Times& other,
                                            bool may_be_earlier = false) {
  for (std::size_t i = 0; i < valid.seconds.size(); ++i) {
    if (counted(valid.calendar) != counted(other.calendar)) return i;
    const double lead_s = valid.seconds[i] - other.seconds[i % other.seconds.size()];
    // A double may have been a float, but rounding seldom makes a whole number of minutes.
    const double slack_s =
        std::max(valid.rounding_s + other.rounding_s, std::fmod(lead_s, 60) == 0 ? 0.0 : 300);
    if (lead_s < -slack_s || (lead_s > slack_s && !may_be_earlier)) return i;
  }
  return std::nullopt;
}

// Every other way to date the variable must give the same times as `valid`.
Result<> check_rivals(const Variable& variable, const Candidates& found, const Array& valid,
                      const Times& times) {
  std::vector<Reading> rivals;
  for (const Array* claim : found.claims())
    if (claim != &valid) rivals.push_back({claim});
  const Array* start = found.start();
  const bool leads = &valid == variable.coordinate(time);
  // The times of a mean have other sums. A start alone contradicts little, if the valid times are named.
  if (start != nullptr && found.period() != nullptr && !valid.has("bounds"))
    rivals.push_back({start, found.period()});
  if (found.is_full(start) && found.period() == nullptr && !leads) rivals.push_back({start});
  for (const Reading& rival : rivals) {
    const auto others = read_if_sound(variable, rival);
    TW_TRY(others);
    const bool may_be_earlier =
        rival.dates == start && !rival.period && (found.is_attached(&valid) || !found.is_attached(start));
    const std::optional<std::size_t> at =
        *others ? first_difference(times, **others, may_be_earlier) : std::nullopt;
    if (!at) continue;
    std::vector<std::string> lines;
    const auto offer = [&](const Reading& reading, const Times& its) {
      lines.push_back(fmt::format("{} ({}, {})", reading.line(),
                                  to_string(date_at(its.seconds[*at % its.seconds.size()], its.calendar)),
                                  name_of(its.calendar)));
    };
    // A start that has lost its mark is known by its sum.
    if (!rival.period && found.period() != nullptr) {
      const auto sums = read_if_sound(variable, {rival.dates, found.period()});
      TW_TRY(sums);
      if (*sums && !first_difference(times, **sums)) continue;
      if (*sums && start == nullptr && !is_surely_valid_time(*rival.dates))
        offer({rival.dates, found.period()}, **sums);
    }
    offer(rival, **others);
    offer({&valid}, times);
    // First comes what the variable names, and what users change.
    // Beside means, NEMO's own dimension has their times, and only "time_instant" those of a snapshot.
    if ((leads && rival.dates->name != "time_instant") || (rival.dates == start && !rival.period) ||
        (!leads && found.is_attached(&valid) && rival.dates != variable.coordinate(time)))
      std::ranges::rotate(lines, lines.end() - 1);
    return variable.refuse(
        fmt::format("{} and {} give other times; set both to when the data is valid, or choose by {}",
                    Reading{&valid}.text(), rival.text(), fmt::join(lines, " or by ")));
  }
  return {};
}

// CDO drops a forecast's step, and gives whatever dates are left the standard_name "time".
Result<> check_not_starts(const Variable& variable, const Candidates& found, const Array& valid) {
  if (valid.name == "valid_time" || !is_called_a_start(valid) || found.start() != nullptr) return {};
  std::string remedy = "add the step to it, as `cdo shifttime` does";
  if (const Array* period = found.period()) {
    const Result<std::vector<double>> periods = read_periods(variable, *period);
    TW_TRY(periods);
    if (std::ranges::none_of(*periods, std::identity{})) return {};
    remedy = "set " + Reading{&valid, period}.line();
  } else if (!says_forecast(variable.array())) {
    return {};
  }
  return variable.refuse(fmt::format(
      "it is a forecast, and \"{}\" is called its start, whatever its standard_name says; if that is so, {}. "
      "If it holds the valid times, or once it does, set {}",
      valid.name, remedy, Reading{&valid}.line()));
}

// WRF writes each date as text too. That stays true when runs are joined under the first one's units.
Result<> check_written_dates(const Variable& variable, const Array& valid, const Times& times) {
  const Array* text = variable.container().find("Times");
  if (text == nullptr || text->type != Type::other || text->dimensions.empty() || !variable.dimension(time) ||
      text->dimensions[0] != *variable.dimension(time))
    return {};
  const Result<std::vector<std::string>> labels = variable.labels_of(*text);
  if (!labels && labels.error().kind == Error::Kind::unavailable) return tl::unexpected(labels.error());
  if (!labels || labels->size() != times.seconds.size()) return {};
  Times written = times;
  for (std::size_t t = 0; t < labels->size(); ++t)
    if (const auto date = field::parse_date(boost::replace_first_copy((*labels)[t], "_", " ")))
      written.seconds[t] = seconds_since_1970(*date, times.calendar).value_or(times.seconds[t]);
  const std::optional<std::size_t> at = first_difference(times, written);
  if (!at) return {};
  return variable.refuse(fmt::format(
      R"("{}" gives {} where "Times" has {}; if runs were joined, give their own files in [field] files, or if "{}" )"
      "is right, set {}",
      valid.name, to_string(date_at(times.seconds[*at], times.calendar)), (*labels)[*at], valid.name,
      Reading{&valid}.line()));
}

struct Choice {
  Reading reading;
  std::string evidence;
};

Result<Choice> judge(const Variable& variable, const Candidates& found) {
  if (const std::optional<Reading> chosen = found.chosen()) return Choice{*chosen, "the key time_coordinate"};
  const std::vector<const Array*> claims = found.claims();
  const Array *start = found.start(), *period = found.period();
  if (claims.empty()) {
    if (start != nullptr && period != nullptr && (found.is_full(start) || found.is_full(period)))
      return Choice{{start, period}, "the forecast's start and step"};
    if (found.is_full(start) && !says_forecast(variable.array()))
      return Choice{{start}, "its being the only time, with no step"};
    TW_TRY(read_dates(variable, *found.any()));
    return variable.refuse(fmt::format(
        "\"{}\" may be a forecast's start, and nothing gives the time of each snapshot; add a coordinate of "
        "valid "
        "times, with the standard_name \"time\"{}",
        found.any()->name,
        found.is_full(start) ? ", or if it is the valid time, set " + Reading{start}.line() : ""));
  }
  const Array& valid = *claims[0];
  if (is_surely_valid_time(valid))
    return Choice{{&valid}, valid.text("standard_name") == "time" ? "its standard_name" : "its name"};
  if (const Array* duration = found.unmarked_duration(); period == nullptr && duration != &valid)
    period = duration;
  if (start != nullptr || period == nullptr)
    return Choice{{&valid}, "its units, with no other time against it"};
  const bool is_period_a_dimension = std::ranges::any_of(
      variable.array().dimensions, [&](const Dimension& dimension) { return spans(*period, &dimension); });
  if (is_period_a_dimension && valid.dimensions != period->dimensions)
    return Choice{{&valid, period}, "the step's being a dimension"};
  const Result<std::vector<double>> periods = read_periods(variable, *period);
  TW_TRY(periods);
  if (std::ranges::none_of(*periods, std::identity{})) return Choice{{&valid}, "its units, and a step of 0"};
  return variable.refuse(
      fmt::format("it may be a forecast, and \"{}\" its starts or its valid times; for the first set {}, "
                  "and for the second {}",
                  valid.name, Reading{&valid, period}.line(), Reading{&valid}.line()));
}

}  // namespace

std::optional<double> unit_s_of(const std::string& units) {
  return conversion(
      boost::trim_copy(std::string(units.begin(), boost::ifind_first(units, " since ").begin())), "s");
}

const Array* time_coordinate(const Variable& variable) { return Candidates(variable).any(); }

Result<Times> read_times(const Variable& variable, bool as_labelled) {
  const Candidates found(variable);
  const Result<Choice> choice = judge(variable, found);
  TW_TRY(choice);
  const auto& [reading, evidence] = *choice;
  Result<Times> times = read(variable, reading);
  TW_TRY(times);
  times->are_named = found.chosen().has_value();
  if (reading.period == nullptr) {
    if (!times->are_named && !found.claims().empty() &&
        !variable.request().units.contains(reading.dates->name)) {
      TW_TRY(check_rivals(variable, found, *reading.dates, *times));
      TW_TRY(check_not_starts(variable, found, *reading.dates));
      TW_TRY(check_written_dates(variable, *reading.dates, *times));
    }
    if (!as_labelled) TW_TRY(date_means(variable, *reading.dates, *times));
  }
  TW_TRY(check_not_gribs_mean(variable, *times, reading.line()));
  if (!times->centred.empty())
    variable.decide({"time of snapshots", "the middles of the bounds of " + reading.text(),
                     times->are_named ? "the key time_coordinate" : "labels that are an end of each mean"});
  else
    variable.decide({"time of snapshots", reading.text(), evidence});
  return times;
}

bool is_steady(const Variable& variable) {
  const Dimension* along = variable.dimension(time);
  if (variable.request().steady) return !along || along->length == 1;
  // A mean over a forecast's starts keeps their step, which dates nothing.
  const Candidates found(variable);
  return !along && (found.any() == nullptr || found.any() == found.period());
}

}  // namespace tidewright::dataset::cf
