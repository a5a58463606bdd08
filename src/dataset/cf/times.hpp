// When a variable's snapshots are valid. A forecast's time is not its start, but its start plus its step.
#pragma once

#include "dataset/cf/variable.hpp"

namespace tidewright::dataset::cf {

struct Times {
  struct Bounds {
    double begin, end;
  };

  field::Calendar calendar = field::Calendar::standard;
  std::vector<double> seconds;  // since 1970, in the file's order
  double rounding_s = 0;        // by how much they may be off, for being floats
  std::vector<Bounds> means;    // what each stands for, if the values are means with bounds
  bool are_named = false;       // by [field] time_coordinate
  std::string centred;  // the coordinate that dates them by their ends, if they were moved to their middles
};

// The coordinate that gives the times, or else the forecast's start. Null if there is none.
const Array* time_coordinate(const Variable& variable);

// There must be a time_coordinate(). All that may give its times must agree, unless the job chooses.
Result<Times> read_times(const Variable& variable);

// Whether its only snapshot holds at all times.
bool is_steady(const Variable& variable);

}  // namespace tidewright::dataset::cf
