#include "job/written_dates.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <regex>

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
    if (field::parse_date(text) && std::ranges::count(readings, text) == 0) readings.push_back(text);
  };
  add(1, 3, 4);
  add(4, 3, 1);
  if (parts[2] != "." || month_named(parts[1]) != 0) add(4, 1, 3);  // with dots, the day comes first
  return readings;
}

bool looks_like_a_time(std::string_view text, const field::Description& field) {
  static const std::regex clock(R"(\s*\d\d?:\d\d(:\d\d(\.\d*)?)? ?([ap]m|Z|UTC)?\s*)", std::regex::icase);
  if (text.size() > date_letters_max) return false;
  if (text.find_first_not_of("0123456789.") == text.npos && std::ranges::count(text, '.') < 2) {
    // As in 20200131, 2020013106 or 20200131.25.
    const std::optional<double> day = field.flow == field::Flow::files && !field.times.empty()
                                          ? moment_of(text.substr(0, 8), field)
                                          : std::nullopt;
    return day && *day > field.times.front() - day_seconds && *day <= field.times.back();
  }
  if (field::parse_date(text) || std::regex_match(text.begin(), text.end(), clock)) return true;
  const std::optional<std::cmatch> parts = parts_of(text);
  if (!parts) return false;
  const int a = value_of((*parts)[1]), b = value_of((*parts)[3]);
  return (*parts)[4].length() + (*parts)[1].length() > 2 && a > 0 && b > 0 && b <= 31 && std::min(a, b) <= 12;
}

}  // namespace tidewright::job
