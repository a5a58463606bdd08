#include "job/surface_inputs.hpp"

#include <fmt/format.h>

#include <cmath>

#include "job/atmosphere.hpp"
#include "job/same_units.hpp"
#include "job/times.hpp"

namespace tidewright::job {
namespace {

constexpr double running = INFINITY;  // as a period: a total that is never reset
// Each snapshot of a total is rounded by itself, in GRIB to as much as an eighth of a millimetre.
constexpr double rain_rounding_mm = 0.25;

constexpr InputKind kinds[] = {{"boundary_layer", "m", 0, 20'000, 100},
                               {"boundary_layer_height", "m", 0, 20'000, 100},
                               {"stress_x", "N m-2", -200, 200, 0, true},
                               {"stress_y", "N m-2", -200, 200, 0, true},
                               {"friction_velocity", "m s-1", 0, 15, 0.1},
                               {"heat_flux", "W m-2", -5000, 5000, 0, true},
                               {"dry_velocity", "m s-1", 0, 1, 1e-3},
                               {"surface_resistance", "s m-1", 0, 1e30},
                               {"roughness", "m", 0, 100, 1},
                               {"rain", "mm h-1", 0, 2000, 1, true},
                               {"convective_rain", "mm h-1", 0, 2000, 1, true},
                               {"rain_top", "m", 0, 50'000, 100},
                               {"cloud_base", "m", 0, 50'000, 100}};

const InputKind& kind_of(std::string_view parameter) {
  const InputKind* kind = std::ranges::find(kinds, parameter, &InputKind::parameter);
  TW_CHECK(kind != std::end(kinds));
  return *kind;
}

// A kilogram of rain on a square metre is a millimetre.
std::optional<double> factor_to(const InputKind& kind, const std::string& units, std::string_view times) {
  if (const auto factor = ratio_of_units(units, fmt::format("{}{}", kind.units, times))) return factor;
  return kind.units == "mm h-1" ? ratio_of_units(units, fmt::format("kg m-2 h-1{}", times)) : std::nullopt;
}

bool is_dated_by_middles(const field::Variable& variable) {
  return variable.periods && std::ranges::any_of(*variable.periods, [](double each) { return each < 0; });
}

tl::unexpected<Error> lacks_period(const field::Variable& variable) {
  return bad_input(fmt::format(
      R"(the files do not say over what period before its time "{0}" was summed or averaged. Add periods = {{ "{0}" = "1h" }} under )"
      R"([field] if each value is of the hour before its time, or "running" for a total that is never reset. If it )"
      R"(is a rate at its own time, write "none", and give its true units under [field.units]. If it is of the )"
      "hour after or around its time, no key will do: date it by the period's end",
      variable.name));
}

// The time of the first sum whose period, by the files, begins later than that of the sum before.
std::optional<double> first_reset(const field::Variable& variable, const std::vector<double>& times) {
  if (!variable.periods || variable.steady || is_dated_by_middles(variable)) return std::nullopt;
  const std::vector<double>& periods = *variable.periods;
  const auto begin = [&](std::size_t k) { return times[k] - periods[periods.size() > 1 ? k : 0]; };
  for (std::size_t k = 1; k < times.size(); ++k)
    if (begin(k) > begin(k - 1) + 0.5) return times[k] + variable.lag.value_or(0);
  return std::nullopt;
}

// Empty, unless some files say one sign and some the other. Then no key is right for all.
std::string why_signs_conflict(const field::Description& field, std::string_view name) {
  if (std::ranges::count(field.decisions, fmt::format("sign of {}", name), &field::Decision::subject) < 2)
    return {};
  return fmt::format(
      R"("{}" is upward in some files, and downward in others; turn it round in one kind, and say so )"
      "in its attribute positive, or give each kind a job",
      name);
}

field::Variable& variable_for(const Section& keys, const std::string& name, field::Description& field) {
  const auto found = std::ranges::find(field.variables, name, &field::Variable::name);
  if (found == field.variables.end() || found - field.variables.begin() < field.wind_components)
    keys.refuse(name,
                "the physics reads no scalar of that name; correct it, remove it, or for a physics of your "
                "own add it to field.scalars");
  return *found;
}

}  // namespace

std::span<const InputKind> input_kinds() { return kinds; }

std::string why_not_a_value_of(std::string_view parameter, double value) {
  const InputKind& kind = kind_of(parameter);
  if (value >= kind.least && value <= kind.most) return {};
  return fmt::format("{:g} {} is outside {:g} to {:g}", value, kind.units, kind.least, kind.most);
}

Result<Reading> reading_of(const field::Description& field, std::string_view parameter,
                           std::string_view name) {
  const InputKind& kind = kind_of(parameter);
  const auto variable = std::ranges::find(field.variables, name, &field::Variable::name);
  if (variable == field.variables.end())
    return bad_input(fmt::format(R"(the field has no "{:.200}"; add it to field.scalars)", name));
  if (!variable->on_surface)
    return bad_input(
        fmt::format(R"("{}" has levels, or the wind has none; name a variable of the surface)", name));
  const std::optional<double> as_rate = factor_to(kind, variable->units, ""),
                              as_amount =
                                  kind.may_be_summed ? factor_to(kind, variable->units, " s") : std::nullopt;
  if (!as_rate && !as_amount)
    return bad_input(
        fmt::format(R"("{}" is in "{:.200}", which cannot give {}; name another variable, or give its )"
                    "units under [field.units]",
                    name, variable->units, kind.units));
  if (const std::string why = kind.units == "m" ? why_not_above_ground(*variable) : ""; !why.empty())
    return bad_input(why);
  Reading reading{&kind, &*variable, as_rate ? *as_rate : *as_amount, !as_rate,
                  variable->periods.has_value()};
  if (parameter == "heat_flux") {
    if (const std::string why = why_signs_conflict(field, name); !why.empty()) return bad_input(why);
    if (!variable->counts_upward)
      return bad_input(fmt::format(
          R"(the files do not settle the sign of "{0}". Add positive = {{ "{0}" = "down" }} under [field] if it is )"
          R"(negative over sunlit land, as ECMWF's is whatever its standard_name says, or "up" if it is positive there)",
          name));
    if (!*variable->counts_upward) reading.factor = -reading.factor;
  }
  if (!variable->periods) return reading.is_amount ? lacks_period(*variable) : Result<Reading>(reading);
  if (variable->is_mean_by_bounds && reading.is_amount) return lacks_period(*variable);
  if (variable->is_mean_by_bounds && !kind.may_be_summed) reading.has_periods = false;
  const double first = variable->periods->front();
  if (first == running && !reading.is_amount)
    return bad_input(
        fmt::format(R"("{}" is a rate, and so no running total; correct [field] periods)", name));
  if (first == running && kind.units == "mm h-1") reading.fall_max = rain_rounding_mm * 3600 / reading.factor;
  if (variable->steady || is_dated_by_middles(*variable)) {
    const double length = std::abs(first);
    if (reading.is_amount && !(length > 0 && length < running)) return lacks_period(*variable);
    reading.factor /= reading.is_amount ? length : 1;
    reading.has_periods = false;
  }
  return reading;
}

Result<Interval> interval_at(const field::Description& field, const Reading& reading, double time) {
  const std::vector<double>&times = field.times, &periods = *reading.variable->periods;
  const double lag = reading.variable->lag.value_or(0);
  const std::size_t next = std::upper_bound(times.begin() + 1, times.end() - 1, time - lag) - times.begin();
  const double before = periods[periods.size() > 1 ? next - 1 : 0],
               period = periods[periods.size() > 1 ? next : 0];
  const double length = times[next] - times[next - 1];
  Interval interval{{times[next - 1] + lag, times[next] + lag}};
  if (std::isnan(period) || (reading.is_amount && period == 0)) return lacks_period(*reading.variable);
  if (period <= length + 0.5) {
    interval.weights = {0, reading.is_amount ? 1 / period : 1};
    if (!reading.is_amount || before > 0)
      interval.gap = std::max(length - period, 0.0),
      interval.weight_before = reading.is_amount ? 1 / before : 1;
    // The earlier period may be long, and its value say little of its end.
    if (before > length + 0.5) interval.gap = 0;
  } else if (period == running || std::abs(period - before - length) <= 0.5) {
    interval.weights = {-(reading.is_amount ? 1 : before) / length,
                        (reading.is_amount ? 1 : period) / length};
  } else {
    return bad_input(fmt::format(
        R"(the {:g} s over which "{}" was summed or averaged until {} overlap the period before, and do not begin )"
        "with it; correct [field] periods, or supply the differences",
        period, reading.variable->name, moment_text(interval.times[1], field)));
  }
  return interval;
}

Result<> check_input(const field::Description& field, const Timeline& timeline, std::string_view parameter,
                     std::string_view name) {
  const Result<Reading> reading = reading_of(field, parameter, name);
  TW_TRY(reading);
  const auto [early, late] = std::minmax({timeline.start, timeline.time_at(timeline.steps)});
  const double lag = reading->variable->lag.value_or(0);
  for (std::size_t k = 0; reading->has_periods && k + 1 < field.times.size(); ++k)
    if (field.times[k + 1] + lag > early && field.times[k] + lag < late)
      TW_TRY(interval_at(field, *reading, field.times[k] + lag));
  return {};
}

std::string why_rain_counts_twice(const field::Description& field, std::string_view rain,
                                  std::string_view convective_rain) {
  if (rain.empty() || convective_rain.empty()) return {};
  for (const field::Variable& variable : field.variables)
    if ((variable.name == rain || variable.name == convective_rain) &&
        (variable.is_all_rain || rain == convective_rain))
      return fmt::format(
          R"("{0}" holds the convective rain too, which would count twice; give rain = "{0}" alone, or name the )"
          "large-scale rain there. If you took the convective part out, call it large-scale in its long_name",
          variable.name);
  return {};
}

void read_flux_keys(const Section& keys, field::Description& field) {
  const Section signs = keys.section("positive"), periods = keys.section("periods");
  for (const std::string& name : signs.keys()) {
    const std::string word = signs.text(name, "\"down\"");
    if (word != "up" && word != "down") signs.refuse(name, R"(must be "up" or "down")");
    if (const std::string why = why_signs_conflict(field, name); !why.empty()) signs.refuse(name, why);
    // counts_upward is empty if any file declares no sign, so the key is held to the decisions too.
    const auto declares_the_other = [&](const field::Decision& each) {
      return each.subject == "sign of " + name && each.choice != word + "ward";
    };
    if (std::exchange(variable_for(signs, name, field).counts_upward, word == "up") == (word != "up") ||
        std::ranges::any_of(field.decisions, declares_the_other))
      signs.refuse(name,
                   "it contradicts the files, which give the other sign; remove it, or if the values were "
                   "turned round, correct their attributes positive and standard_name");
    std::erase_if(field.decisions,
                  [&](const field::Decision& each) { return each.subject == "sign of " + name; });
    field.decisions.push_back({"sign of " + name, word + "ward", "[field] positive"});
  }
  for (const std::string& name : periods.keys()) {
    const std::string word = periods.value(name, "\"1h\"").value_or("");
    field::Variable& variable = variable_for(periods, name, field);
    const double length = word == "none" ? 0 : word == "running" ? running : seconds_in(periods, name);
    if (length < 0) periods.refuse(name, R"(must be a duration such as "1h", "running" or "none")");
    if (length > 0 &&
        std::ranges::count(field.decisions, "periods of " + name, &field::Decision::subject) > 0)
      periods.refuse(name,
                     "by their bounds, its sums end after their times, so they would come too early; date "
                     "each by its period's end, or if the bounds are wrong, remove them");
    if (const auto reset = length == running ? first_reset(variable, field.times) : std::nullopt)
      periods.refuse(name,
                     fmt::format("the files say that its sum until {} began anew, so it is no running total; "
                                 "remove the key, or if you have added up the sums, remove their bounds",
                                 moment_text(*reset, field)));
    const auto is_another = [&](double own) { return own > 0 && std::abs(own - length) > 0.5; };
    // Rates that are labelled as sums, as flex_extract's are, come with their true units.
    const bool is_relabelled = length == 0 && keys.section("units").has(name);
    if (length < running && !is_relabelled && variable.periods &&
        std::ranges::any_of(*variable.periods, is_another))
      periods.refuse(name,
                     "it contradicts the files, which give other periods; remove it, or if the values "
                     "were changed, correct or remove their bounds");
    // The key gives a period's length, and does not move a mean from its middle.
    variable.periods = std::vector{is_dated_by_middles(variable) && length != running ? -length : length};
    variable.is_mean_by_bounds.reset();
    if (word == "none") variable.periods.reset();
  }
}

std::optional<Span> diameter_in(const Section& release) {
  if (!release.has("diameter")) return std::nullopt;
  Span diameter = {0, 1};
  if (release.value("diameter", "").is_table()) {
    const Section sizes = release.section("diameter");
    sizes.allow_only({"median", "sigma"});
    diameter = {sizes.positive("median", "1e-5"), sizes.positive("sigma", "2.5")};
    if (diameter[1] < 1 || diameter[1] > 10)
      sizes.refuse("sigma", "is the geometric standard deviation, a factor from 1 to 10, such as 2.5");
  } else {
    diameter[0] = release.positive("diameter", "1e-5");
  }
  if (diameter[0] < 1e-9 || diameter[0] > 0.01)
    release.refuse("diameter",
                   "must be in metres, from 1e-9 to 0.01, such as { median = 1e-5, sigma = 2.5 }");
  return diameter;
}

}  // namespace tidewright::job
