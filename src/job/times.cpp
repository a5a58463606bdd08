#include "job/times.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <limits>

namespace tidewright::job {
namespace {

constexpr double steps_max = 2e9;

bool has_dates(const field::Description& field) { return field.flow == field::Flow::files; }

std::optional<field::Date> date_of(const toml::node& node) {
  if (const auto* text = node.as_string()) return field::parse_typed_date(text->get());
  if (const auto* day = node.as_date()) return field::Date{day->get().year, day->get().month, day->get().day};
  if (!node.is_date_time()) return std::nullopt;
  const auto& [day, time, offset] = node.as_date_time()->get();
  const int minutes = time.hour * 60 + time.minute - (offset ? offset->minutes : 0);
  return field::Date{day.year, day.month, day.day, minutes * 60 + time.second + time.nanosecond / 1e9};
}

std::optional<double> seconds_of(const std::optional<field::Date>& date, const field::Description& field) {
  return date ? field::seconds_since_1970(*date, *field::calendar_named(field.calendar)) : std::nullopt;
}

// "90s", "1.5 h" or "1h30min".
std::optional<double> duration_of(std::string_view text) {
  static const std::map<std::string_view, double> units = {
      {"ms", 1e-3},    {"s", 1},       {"sec", 1},      {"second", 1},  {"seconds", 1},
      {"min", 60},     {"minute", 60}, {"minutes", 60}, {"h", 3600},    {"hour", 3600},
      {"hours", 3600}, {"d", 86400},   {"day", 86400},  {"days", 86400}};
  const auto take = [&](std::string_view letters) {
    const std::string_view taken = text.substr(0, text.find_first_not_of(letters));
    text.remove_prefix(taken.size());
    return taken;
  };
  const double sign = take("-").size() == 1 ? -1 : 1;
  double seconds = 0;
  do {
    double number = 0;
    const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    if (error != std::errc() || !(number >= 0)) return std::nullopt;
    text.remove_prefix(rest - text.data());
    take(" ");
    const auto unit = units.find(take("abcdefghijklmnopqrstuvwxyz"));
    if (unit == units.end()) return std::nullopt;
    seconds += number * unit->second;
    take(" ");
  } while (!text.empty());
  return sign * seconds;
}

double read_duration(const Section& time, std::string_view key, bool has_dates) {
  const toml::node& node = time.value(key, has_dates ? "\"3min\"" : "0.01");
  const std::optional<double> duration =
      node.is_string() && has_dates ? duration_of(node.as_string()->get()) : finite_number(node);
  if (!duration || !std::isfinite(*duration) || *duration == 0) {
    time.refuse(key, has_dates ? "must be a duration above 0, such as \"90s\", \"3min\", \"1h\" or \"2d\""
                               : "must be a finite number above 0, such as 0.01");
  }
  return *duration;
}

double moment_in(const Section& time, std::string_view key, const field::Description& field) {
  const std::optional<double> moment = moment_of(time.value(key, "0.0"), field);
  if (moment) return *moment;
  time.refuse(key, has_dates(field) ? fmt::format("must be a day of the {} calendar", field.calendar)
                                    : "must be a finite number, such as 0.0");
}

// The duration may be wrong by `rounding`.
std::optional<Step> whole_steps(double duration, double step, double rounding = 0) {
  const double exact = std::abs(duration / step), steps = std::round(exact);
  const double slack = 1e-6 + std::min(rounding / std::abs(step), 0.01);
  if (steps < 1 || steps > steps_max || std::abs(exact - steps) > slack) return std::nullopt;
  return static_cast<Step>(steps);
}

}  // namespace

double duration_in(const Section& section, std::string_view key, const field::Description& field) {
  return read_duration(section, key, has_dates(field));
}

double seconds_in(const Section& section, std::string_view key) { return read_duration(section, key, true); }

Step steps_in(const Section& section, std::string_view key, const Job& job) {
  const double interval = duration_in(section, key, job.field), step = job.timeline.dt;
  const std::optional<Step> steps = whole_steps(interval, step);
  if (steps && (interval > 0 || step < 0)) return *steps;
  section.refuse(
      key, fmt::format("is {:.10g} steps; make it a whole multiple of time.step", interval / std::abs(step)));
}

double runtime_in(const Section& time, bool has_dates) {
  if (!time.has("runtime")) {
    time.value("end", has_dates ? "2020-01-31T00:00:00Z" : "1.0");
    return 0;
  }
  if (time.has("end")) time.refuse("runtime", "time.end says when to stop too; remove one or the other");
  const double runtime = read_duration(time, "runtime", has_dates);
  return read_duration(time, "step", has_dates) < 0 ? -std::abs(runtime) : runtime;
}

std::optional<field::Date> date_in(const Section& section, std::string_view key) {
  if (!section.has(key)) return std::nullopt;
  const std::optional<field::Date> date = date_of(section.value(key, "2020-01-01T00:00:00Z"));
  if (!date) section.refuse(key, "must be a date, such as 2020-01-01T00:00:00Z");
  return date;
}

std::optional<double> moment_of(std::string_view text, const field::Description& field) {
  if (has_dates(field)) return seconds_of(field::parse_typed_date(text), field);
  double time = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), time);
  if (error != std::errc() || rest != text.data() + text.size()) return std::nullopt;
  return time;
}

std::optional<double> moment_of(const toml::node& node, const field::Description& field) {
  return has_dates(field) ? seconds_of(date_of(node), field) : finite_number(node);
}

std::string moment_text(double time, const field::Description& field) {
  if (!has_dates(field)) return fmt::format("{}", time);
  return field::to_string(field::date_at(time, *field::calendar_named(field.calendar)));
}

Timeline timeline_in(const Section& time, const field::Description& field) {
  const double runtime = runtime_in(time, has_dates(field));
  const double start = time.has("start")     ? moment_in(time, "start", field)
                       : field.times.empty() ? 0
                       : runtime < 0         ? field.times.back()
                                             : field.times.front();
  const double end = runtime != 0 ? start + runtime : moment_in(time, "end", field);
  if (end == start) time.refuse("end", "equals time.start; make it later, or earlier to trace backward");
  const double step = duration_in(time, "step", field);
  if (step < 0 && end > start)
    time.refuse("step", "must be above 0; to trace backward, put end before start");
  if (!(std::abs((end - start) / step) <= steps_max)) {
    time.refuse("step", fmt::format("makes more than {} steps; use a longer one", steps_max));
  }
  // As seconds since 1970, today's dates are good to a quarter of a microsecond.
  const double rounding = std::numeric_limits<double>::epsilon() * std::max(std::abs(start), std::abs(end));
  const std::optional<Step> steps = whole_steps(end - start, step, rounding);
  if (!steps) {
    time.refuse("step", fmt::format("the run is {:.10g} steps long; change time.{} or time.step to make "
                                    "that a whole number",
                                    std::abs((end - start) / step), runtime != 0 ? "runtime" : "end"));
  }
  Timeline timeline{start, std::copysign(step, end - start), *steps, *steps};
  if (time.has("record_every")) {
    const double interval = duration_in(time, "record_every", field);
    const std::optional<Step> every = whole_steps(interval, step);
    if (!every || (interval < 0 && end > start)) {
      time.refuse("record_every", fmt::format("is {:.10g} steps; make it a whole multiple of time.step",
                                              interval / std::abs(step)));
    }
    timeline.record_every = *every;
  }
  return timeline;
}

}  // namespace tidewright::job
