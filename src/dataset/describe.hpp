// Looks through a job's files, checks them, pins them, and describes the field that they hold.
// It reads every file's header and coordinates, and a small sample of the wind.
#pragma once

#include "dataset/paths.hpp"

namespace tidewright::dataset {

struct Described {
  field::Description field;
  std::vector<std::string> passed_over = {};  // the files that the job leaves out: see excerpt.hpp
};

// The description has every snapshot of the files, not only the run's, and its calendar is
// one that calendar_named() knows. `top_and_bottom` is left to the caller.
// Errors are bad_input, and name the data file, the variable and the remedy.
Result<Described> describe(platform::Objects& objects, const Request& request, const Matches& matches);
Result<field::Description> describe(platform::Objects& objects, const Request& request);

}  // namespace tidewright::dataset
