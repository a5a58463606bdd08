#include "field/calendar.hpp"

#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <cstdint>
#include <regex>
#include <tuple>

namespace tidewright::field {
namespace {

constexpr double day_seconds = 86400;

// The first name of each calendar is the one that we write.
constexpr std::pair<std::string_view, Calendar> names[] = {
    {"standard", Calendar::standard}, {"proleptic_gregorian", Calendar::proleptic_gregorian},
    {"julian", Calendar::julian},     {"noleap", Calendar::noleap},
    {"all_leap", Calendar::all_leap}, {"360_day", Calendar::days_360},
    {"365_day", Calendar::noleap},    {"gregorian", Calendar::standard},
    {"no_leap", Calendar::noleap},    {"366_day", Calendar::all_leap}};

std::int64_t floor_divide(std::int64_t a, std::int64_t b) { return a / b - (a % b < 0); }

// The rest of this namespace is for calendars with one rule, which is all but the standard one.
std::int64_t days_before_year(std::int64_t year, Calendar calendar) {
  const auto multiples = [&](int of) { return floor_divide(year - 1, of) - 1969 / of; };
  const std::int64_t years = year - 1970;
  switch (calendar) {
    case Calendar::days_360: return 360 * years;
    case Calendar::noleap: return 365 * years;
    case Calendar::all_leap: return 366 * years;
    case Calendar::julian: return 365 * years + multiples(4);
    default: return 365 * years + multiples(4) - multiples(100) + multiples(400);
  }
}

int days_in_month(int year, int month, Calendar calendar) {
  constexpr std::array days{31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};
  if (calendar == Calendar::days_360) return 30;
  const bool leap = days_before_year(year + 1, calendar) - days_before_year(year, calendar) == 366;
  return days[month - 1] + (leap && month == 2);
}

// The standard calendar is Julian until 1582-10-04, and the next day is the Gregorian 1582-10-15.
constexpr double reform_seconds = -141427 * day_seconds;
constexpr double julian_lag_seconds = 13 * day_seconds;  // in 1970

// The usual form, which a table may have in each of a million rows: 2020-01-31T06:30:00, in UTC. The regular
// expressions give the same, and take thirty times as long.
std::optional<Date> parse_plain_date(std::string_view text) {
  constexpr std::string_view form = "0000-00-00T00:00:00";
  const auto fits = [](char sign, char wanted) {
    return wanted == '0' ? sign >= '0' && sign <= '9' : sign == wanted || (wanted == 'T' && sign == ' ');
  };
  if (!std::ranges::equal(text.substr(0, form.size()), form, fits)) return std::nullopt;
  const auto two = [&](std::size_t at) { return 10 * (text[at] - '0') + (text[at + 1] - '0'); };
  const int month = two(5), day = two(8), hour = two(11), minute = two(14);
  double second = 0;
  const char* const end =
      std::from_chars(&text[17], text.data() + text.size(), second, std::chars_format::fixed).ptr;
  const std::string_view zone(end, text.data() + text.size()), seconds(&text[17], end);
  if ((!zone.empty() && zone != "Z" && zone != "+00:00") || (seconds.size() > 2 && seconds[2] != '.') ||
      seconds.size() > 20 || month < 1 || month > 12 || day < 1 || day > 31 || hour > 23 || minute > 59 ||
      second >= 60)
    return std::nullopt;
  return Date{100 * two(0) + two(2), month, day, hour * 3600.0 + minute * 60.0 + second};
}

}  // namespace

std::optional<Calendar> calendar_named(std::string_view name) {
  for (const auto& [known, calendar] : names)
    if (known == name) return calendar;
  // People also write "Gregorian calendar" and "360 days".
  std::string lower = boost::to_lower_copy(std::string(name));
  std::ranges::replace_if(lower, boost::is_any_of(" -"), '_');
  boost::erase_last(lower, "_calendar");
  boost::replace_last(lower, "_days", "_day");
  boost::trim_if(lower, boost::is_any_of("_"));
  const auto found = std::ranges::find(names, lower, [](const auto& each) { return each.first; });
  return found == std::end(names) ? std::nullopt : std::optional(found->second);
}

std::string name_of(Calendar calendar) { return std::string(names[static_cast<int>(calendar)].first); }

std::optional<Date> parse_date(std::string_view text) {
  if (const std::optional<Date> plain = parse_plain_date(text)) return plain;
  // As in UDUNITS, a date or a time of day may lack its separators, and a number is a zone only after a time.
  static const std::regex form(R"(\s*(?:(-?\d{1,6})-(\d\d?)-(\d\d?)|(\d{4})(\d\d)(\d\d)))"
                               R"((?:(?:T|\s+)(?:(\d\d?)(?::(\d\d?)(?::(\d\d?(?:\.\d*)?))?)?)"
                               R"(|(\d\d)(\d\d)(\d\d(?:\.\d*)?)?))"
                               R"((?:(?:\s*([+-])|\s+)(\d\d?)(?::?(\d\d))?)?|\s*[+-]00?(?::?00)?)?)"
                               R"(\s*(Z|UTC|GMT)?\s*)",
                               std::regex::icase);
  std::match_results<std::string_view::const_iterator> match;
  if (text.size() > 100 || !std::regex_match(text.begin(), text.end(), match, form)) return std::nullopt;
  const auto part = [&](int i) { return match[i].matched ? std::stod(match[i]) : 0.0; };
  const auto either = [&](int i) { return part(i) + part(i + 3); };
  const double month = either(2), day = either(3), hour = either(7), minute = either(8), second = either(9);
  const double clock = hour * 3600 + minute * 60 + second;
  const double zone = (match[13] == "-" ? -1 : 1) * (part(14) * 3600 + part(15) * 60);
  if (month < 1 || month > 12 || day < 1 || day > 31) return std::nullopt;
  if (clock > day_seconds || minute >= 60 || second >= 61) return std::nullopt;
  if (part(14) > 14 || part(15) >= 60 || (zone != 0 && match[16].matched)) return std::nullopt;
  return Date{int(either(1)), int(month), int(day), clock - zone};
}

std::optional<Date> parse_typed_date(std::string_view text) {
  if (const std::optional<Date> plain = parse_plain_date(text)) return plain;
  static const std::regex doubtful(
      R"(\d(?:T|\s+)(?:\d\d?-(?!00?\b)\d\d?|[\d:.]+\s+(?=[0:]*[1-9])[\d:]+)\s*$)", std::regex::icase);
  const std::optional<Date> date = parse_date(text);
  return date && !std::regex_search(text.begin(), text.end(), doubtful) ? date : std::nullopt;
}

std::string to_string(const Date& date) {
  constexpr std::int64_t million = 1'000'000;
  const std::int64_t microseconds = std::llround(date.seconds * million), whole = microseconds / million;
  std::string fraction = fmt::format(".{:06}", std::abs(microseconds % million));
  fraction.erase(fraction.find_last_not_of(".0") + 1);
  return fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}{}Z", date.year, date.month, date.day, whole / 3600,
                     whole / 60 % 60, whole % 60, fraction);
}

std::optional<double> seconds_since_1970(const Date& date, Calendar calendar) {
  if (calendar == Calendar::standard) {
    const std::tuple day{date.year, date.month, date.day};
    if (day >= std::tuple{1582, 10, 15}) return seconds_since_1970(date, Calendar::proleptic_gregorian);
    const auto julian = seconds_since_1970(date, Calendar::julian);
    if (!julian || day > std::tuple{1582, 10, 4}) return std::nullopt;
    return *julian + julian_lag_seconds;
  }
  if (date.month < 1 || date.month > 12) return std::nullopt;
  if (date.day < 1 || date.day > days_in_month(date.year, date.month, calendar)) return std::nullopt;
  std::int64_t days = days_before_year(date.year, calendar) + date.day - 1;
  for (int month = 1; month < date.month; ++month) days += days_in_month(date.year, month, calendar);
  return days * day_seconds + date.seconds;
}

Date date_at(double seconds, Calendar calendar) {
  if (calendar == Calendar::standard)
    return seconds >= reform_seconds ? date_at(seconds, Calendar::proleptic_gregorian)
                                     : date_at(seconds - julian_lag_seconds, Calendar::julian);
  auto days = static_cast<std::int64_t>(std::floor(seconds / day_seconds));
  Date date{static_cast<int>(1970 + days / 365), 1, 1, seconds - days * day_seconds};
  while (days_before_year(date.year, calendar) > days) --date.year;
  while (days_before_year(date.year + 1, calendar) <= days) ++date.year;
  days -= days_before_year(date.year, calendar);
  while (days >= days_in_month(date.year, date.month, calendar))
    days -= days_in_month(date.year, date.month++, calendar);
  date.day += static_cast<int>(days);
  return date;
}

}  // namespace tidewright::field
