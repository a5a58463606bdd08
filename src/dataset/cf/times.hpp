// When a variable's snapshots are valid. A forecast's time is not its start, but its start plus its step.
#pragma once

#include <cmath>

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

inline constexpr double seconds_max = 1e14;  // either side of 1970

// Of units such as "hours since 2020-01-01".
std::optional<double> unit_s_of(const std::string& units);

// The two Gregorian calendars count the same seconds since 1970.
constexpr field::Calendar counted(field::Calendar c) {
  return c == field::Calendar::proleptic_gregorian ? field::Calendar::standard : c;
}

struct Times {
  struct Bounds {
    double begin, end;

    double middle() const { return std::round((begin + end) / 2); }
  };

  field::Calendar calendar = field::Calendar::standard;
  std::vector<double> seconds;  // since 1970, in the file's order
  double rounding_s = 0;        // by how much they may be off, for being floats
  std::vector<Bounds> means;    // what each stands for, if the values are means with bounds
  bool are_named = false;       // by [field] time_coordinate
  std::string centred;  // the coordinate of their labels, if they were moved from those to their middles
};

// The coordinate that gives the times, or else the forecast's start. Null if there is none.
const Array* time_coordinate(const Variable& variable);

// There must be a time_coordinate(). All that may give its times must agree, unless the job chooses.
// Unless they are wanted `as_labelled`, means are dated at their middles.
Result<Times> read_times(const Variable& variable, bool as_labelled = false);

// Whether its only snapshot holds at all times.
bool is_steady(const Variable& variable);

}  // namespace tidewright::dataset::cf
