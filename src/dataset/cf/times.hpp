// When a variable's snapshots are valid. A forecast's time is not its start, but its start plus its step.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

struct Times {
  field::Calendar calendar = field::Calendar::standard;
  std::vector<double> seconds;  // since 1970, in the file's order
};

// The coordinate that gives the times, or else the forecast's start. Null if there is none.
const Array* time_coordinate(const Variable& variable);

// There must be a time_coordinate().
Result<Times> read_times(const Variable& variable);

// Whether its only snapshot holds at all times.
bool is_steady(const Variable& variable);

}  // namespace tidewright::dataset::cf
