// Dates to seconds since 1970-01-01 and back, in each of CF's calendars. No calendar has leap seconds.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace tidewright::field {

enum class Calendar { standard, proleptic_gregorian, julian, noleap, all_leap, days_360 };

// Takes any of CF's spellings, such as "365_day" or "gregorian", in any case.
std::optional<Calendar> calendar_named(std::string_view name);
std::string name_of(Calendar calendar);

struct Date {
  int year = 1970, month = 1, day = 1;
  double seconds = 0;  // after that day's midnight in UTC; a time zone can make it negative
};

// ISO 8601 and the looser forms of CF: "2020-02-30T06:00:00Z", "2025-5-1", "1-1-1 00:00:0.0 +01:00".
std::optional<Date> parse_date(std::string_view text);
// The same as a person writes it. The 10 in "2020-01-02 06 10" or "2020-01-02T06-10" is no time zone then.
std::optional<Date> parse_typed_date(std::string_view text);
std::string to_string(const Date& date);  // ISO 8601, to a microsecond

// Nothing, if the calendar has no such day.
std::optional<double> seconds_since_1970(const Date& date, Calendar calendar);
Date date_at(double seconds_since_1970, Calendar calendar);

}  // namespace tidewright::field
