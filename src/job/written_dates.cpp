#include "job/written_dates.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <cmath>
#include <regex>

#include "job/table.hpp"
#include "job/times.hpp"

namespace tidewright::job {
namespace {

constexpr std::size_t date_letters_max = 100;
constexpr double day_seconds = 86400;

// Three parts, after any day of the week; then an hour, its minutes and seconds, AM or PM, and the rest.
std::optional<std::cmatch> parts_of(std::string_view text) {
  static const std::regex form(
      R"(\s*(?:[a-z]{3,9},? )??(\d{1,4}|[a-z]{3,9})\.?([-/. ]) ?(\d\d?|[a-z]{3,9})[-/., ]{1,2}(\d{4}|\d\d?))"
      R"((?:(?:[T_]|,? +)(\d\d?)((?::\d\d){0,2}(?:\.\d+)?) ?([ap]m)?)?(\D.*)?)",
      std::regex::icase);
  std::cmatch parts;
  if (text.size() > date_letters_max || !std::regex_match(text.begin(), text.end(), parts, form))
    return std::nullopt;
  return parts;
}

// 0, if it is no month's name.
int month_named(const std::string& word) {
  static constexpr std::array months = {"january",   "february", "march",    "april",
                                        "may",       "june",     "july",     "august",
                                        "september", "october",  "november", "december"};
  const auto found =
      std::ranges::find_if(months, [&](auto month) { return boost::istarts_with(month, word); });
  return found == months.end() ? 0 : static_cast<int>(found - months.begin()) + 1;
}

int value_of(const std::string& part) {
  return std::isdigit(part[0]) != 0 ? std::stoi(part) : month_named(part);
}

// Whether the run or the data have that day.
bool is_within(const Job& job, double time) {
  std::vector<double> ends = {job.timeline.start, job.timeline.start + job.timeline.dt * job.timeline.steps};
  if (job.field.times.size() > 1) ends.insert(ends.end(), {job.field.times.front(), job.field.times.back()});
  const auto [first, last] = std::ranges::minmax(ends);
  return job.field.flow == field::Flow::files && time > first - day_seconds && time <= last;
}

// As 20200131, 2020013106 and the seconds since 1970 are.
bool is_a_date_of(const Job& job, std::string_view text, double number) {
  if (job.field.flow != field::Flow::files || !(number >= 1e7)) return false;
  return (number >= 1e8 && is_within(job, number)) ||
         is_within(job, moment_of(text.substr(0, 8), job.field).value_or(NAN));
}

// Whether it is made only of what dates are made of, in any order and with any marks between.
bool spells_a_date(std::string_view text, const Job& job) {
  static const std::regex token(R"(\d+|[a-z]+)", std::regex::icase),
      filler(
          R"((mon|tues?|wed(nes)?|thu(rs?)?|fri|sat(ur)?|sun)(day)?|st|nd|rd|th|of|at|[ap]m|[tzhms]|utc?|gmt|[a-z]{1,2}[sde]t)",
          std::regex::icase);
  std::vector<std::string> numbers;
  int months = 0;
  for (std::cregex_iterator each(text.begin(), text.end(), token), end; each != end; ++each) {
    const std::string word = each->str();
    if (std::isdigit(word[0]) != 0)
      numbers.push_back(word);
    else if (word.size() >= 3 && month_named(word) != 0)
      ++months;
    else if (!std::regex_match(word, filler))
      return false;
  }
  const auto is_year = [](const std::string& part) {
    return part.size() == 4 && part >= "1800" && part < "2400";
  };
  const auto is_up_to = [](const std::string& part, int most) {
    return part.size() <= 2 && value_of(part) >= 1 && value_of(part) <= most;
  };
  const auto is_day = [&](const std::string& part) { return is_up_to(part, 31); };
  if (months == 1)
    return std::ranges::any_of(numbers, is_year) ||
           (numbers.size() > 1 && std::ranges::any_of(numbers, is_day));
  for (std::size_t i = 0; i < numbers.size(); ++i) {
    if (numbers[i].size() >= 8 && is_a_date_of(job, numbers[i], number_in(numbers[i]).value_or(0)))
      return true;
    if (i + 2 >= numbers.size()) continue;
    const std::string &middle = numbers[i + 1], &other = numbers[is_year(numbers[i]) ? i + 2 : i];
    if ((is_year(numbers[i]) || is_year(numbers[i + 2])) && is_day(middle) && is_day(other) &&
        (is_up_to(middle, 12) || is_up_to(other, 12)))
      return true;
  }
  return false;
}

}  // namespace

std::vector<std::string> readings_of(std::string_view date) {
  const std::optional<std::cmatch> found = parts_of(date);
  if (!found) return {};
  const std::cmatch& parts = *found;
  std::string clock;
  if (parts[5].matched) {
    int hour = std::stoi(parts[5]);
    if (parts[7].matched && hour > 12) return {};
    if (parts[7].matched) hour = hour % 12 + (boost::iequals(parts[7].str(), "pm") ? 12 : 0);
    clock = fmt::format("T{:02}{}", hour, parts[6].str());
  }
  std::vector<std::string> readings;
  const auto add = [&](int year, int month, int day) {
    if (parts[year].length() != 4 || month_named(parts[year]) != 0 || month_named(parts[day]) != 0) return;
    const std::string text = fmt::format("{}-{:02}-{:02}{}{}", parts[year].str(), value_of(parts[month]),
                                         value_of(parts[day]), clock, parts[8].str());
    if (field::parse_typed_date(text) && std::ranges::count(readings, text) == 0) readings.push_back(text);
  };
  add(1, 3, 4);
  add(4, 3, 1);
  if (parts[2] != "." || month_named(parts[1]) != 0) add(4, 1, 3);  // with dots, the day comes first
  return readings;
}

std::string in_iso_order(std::string_view date) {
  if (field::parse_typed_date(date)) return std::string(date);
  const std::vector<std::string> readings = readings_of(date);
  return readings.size() == 1 ? readings[0] : "";
}

Result<double> time_in(std::string_view text, const Job& job) {
  if (const std::optional<double> time = moment_of(text, job.field)) return *time;
  const std::vector<std::string> readings = readings_of(text);
  if (readings.size() > 1) {
    return bad_input(fmt::format("the time '{}' could be {} or {}; write the file's dates like those", text,
                                 readings[0], readings[1]));
  }
  if (const auto time = readings.empty() ? std::nullopt : moment_of(readings[0], job.field)) return *time;
  return bad_input(fmt::format("the time '{}' cannot be read; write it like {}", text,
                               moment_text(job.timeline.start, job.field)));
}

bool make_a_date(const std::array<std::string_view, 3>& cells, const Job& job) {
  std::vector<std::string> parts;
  for (const std::string_view cell : cells) {
    const std::optional<double> number = number_in(cell);
    parts.push_back(number ? fmt::format("{}", *number) : std::string(cell));  // 2020.0 is a year too
  }
  return job.field.flow == field::Flow::files &&
         std::ranges::any_of(readings_of(boost::join(parts, "/")), [&](const std::string& date) {
           return is_within(job, moment_of(date, job.field).value_or(NAN));
         });
}

bool looks_like_a_time(std::string_view text, const Job& job) {
  // A time of day, a duration as pandas writes it, or a month.
  static const std::regex clock(
      R"(\s*((-?\d+ days?,? \+?)?\d\d?:\d\d(:\d\d(\.\d*)?)? ?([ap]m|Z|UTC)?|-?\d+ days?|[12]\d{3}-(0\d|1[012]))\s*)",
      std::regex::icase);
  if (text.size() > date_letters_max) return false;
  if (const std::optional<double> number = number_in(text)) return is_a_date_of(job, text, *number);
  if (field::parse_date(text) || std::regex_match(text.begin(), text.end(), clock) ||
      spells_a_date(text, job))
    return true;
  const std::optional<std::cmatch> parts = parts_of(text);
  if (!parts) return false;
  const int a = value_of((*parts)[1]), b = value_of((*parts)[3]);
  return (*parts)[4].length() + (*parts)[1].length() > 2 && a > 0 && b > 0 && b <= 31 && std::min(a, b) <= 12;
}

}  // namespace tidewright::job
