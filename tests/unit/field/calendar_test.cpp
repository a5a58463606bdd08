#include "field/calendar.hpp"

#include <gtest/gtest.h>

namespace tidewright::field {
namespace {

std::optional<double> days(const char* text, Calendar calendar) {
  const std::optional<double> seconds = seconds_since_1970(parse_date(text).value(), calendar);
  return seconds ? std::optional(*seconds / 86400) : std::nullopt;
}

TEST(Calendar, CountsDaysSince1970) {
  EXPECT_EQ(days("2020-03-01", Calendar::standard), 18322);
  EXPECT_EQ(days("1900-01-01", Calendar::standard), -25567);
  EXPECT_EQ(days("2020-03-01", Calendar::noleap), 50 * 365 + 59);
  EXPECT_EQ(days("2021-03-01", Calendar::all_leap), 51 * 366 + 60);
  EXPECT_EQ(days("2020-02-30", Calendar::days_360), 50 * 360 + 59);
  EXPECT_EQ(days("1900-01-01", Calendar::julian), -25568);
}

TEST(Calendar, TheStandardOneIsJulianBefore1582) {
  EXPECT_EQ(*days("1582-10-15", Calendar::standard) - *days("1582-10-04", Calendar::standard), 1);
  EXPECT_EQ(days("1-1-1", Calendar::standard), -719164);  // the epoch of NCEP's older files
  EXPECT_EQ(days("1-1-1", Calendar::proleptic_gregorian), -719162);
}

TEST(Calendar, RefusesDaysThatItDoesNotHave) {
  EXPECT_FALSE(days("1582-10-10", Calendar::standard));
  EXPECT_FALSE(days("1900-02-29", Calendar::standard));
  EXPECT_FALSE(days("2020-02-29", Calendar::noleap));
  EXPECT_FALSE(days("2020-01-31", Calendar::days_360));
}

TEST(Calendar, DatesGoThereAndBack) {
  for (const char* name : {"standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day"}) {
    const Calendar calendar = calendar_named(name).value();
    EXPECT_EQ(name_of(calendar), name);
    for (double seconds = -7e10; seconds < 2e10; seconds += 12'345'677)
      ASSERT_EQ(seconds_since_1970(date_at(seconds, calendar), calendar), seconds) << name;
  }
}

// A blank before it keeps a text from the short cut.
TEST(Calendar, TheUsualFormMeansWhatItDoesTheLongWay) {
  const auto parts = [](const std::optional<Date>& date) {
    return date ? std::optional(std::tuple(date->year, date->month, date->day, date->seconds)) : std::nullopt;
  };
  for (const std::string day : {"2020-02-29", "0001-12-31", "2020-13-01", "2020-00-10", "2020-01-32"})
    for (const char* time : {"T06:07:08", " 23:59:59.125", "T24:00:00", " 00:00:60", " 00:60:00",
                             " 01:02:03.", " 01:02:034", " 01:02:03.1e2", " 01:02:03.123456789"})
      for (const char* zone : {"", "Z", "+00:00", "+02:00", " 5", "-1", "x"}) {
        const std::string text = day + time + zone;
        EXPECT_EQ(parts(parse_date(text)), parts(parse_date(" " + text))) << text;
        EXPECT_EQ(parts(parse_typed_date(text)), parts(parse_typed_date(" " + text))) << text;
      }
}

TEST(Calendar, ParsesTheFormsThatFilesUse) {
  for (const char* text : {"2025-05-01T06:00:00Z", "2025-5-1 6", "2025-5-1 06:00:0.0", "2025-05-01 06:00 UTC",
                           "2025-05-01T08:30:00+02:30", "2025-05-01 00:00:00 -6", "2025-05-01 06:00:00 0:00"})
    EXPECT_EQ(to_string(parse_date(text).value_or(Date{})), "2025-05-01T06:00:00Z") << text;
  for (const char* text : {"", "yesterday", "2025-13-01", "2025-05-01 06:61", "2025-05-01 junk"})
    EXPECT_FALSE(parse_date(text)) << text;
}

}  // namespace
}  // namespace tidewright::field
