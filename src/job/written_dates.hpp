// Dates as they stand in the cells of a table.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "job/job.hpp"

namespace tidewright::job {

// What a date such as 2020/1/31, 31.01.2020, "31 Jan 2020 6:00 PM" or 1/31/2020 can mean, in ISO 8601's
// order. 1/2/2020 has two readings. Other text has none, and nor has a date whose year has two digits.
std::vector<std::string> readings_of(std::string_view date);

// Empty unless it has exactly one reading.
std::string in_iso_order(std::string_view date);
// A cell's time in the job's calendar, or a synthetic flow's number.
Result<double> time_in(std::string_view text, const Job& job);

// Whether three cells are the year, month and day, in any usual order, of a date that the job has.
bool make_a_date(const std::array<std::string_view, 3>& cells, const Job& job);

// Whether it is a date in any usual form, a time of day or a duration. A number counts only as a date that
// the job has.
bool looks_like_a_time(std::string_view text, const Job& job);

}  // namespace tidewright::job
