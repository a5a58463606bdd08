// What each of a job's files holds, before it is compared with any other.
#pragma once

#include "dataset/cf/survey.hpp"

namespace tidewright::dataset {

struct Contents {
  struct Variable {
    cf::Survey survey;
    field::Layout layout;
  };

  field::File file;
  std::vector<std::optional<Variable>> variables;  // those that were asked for, in that order
  std::string surface_pressure;                    // a variable that looks like it, if any does
  std::vector<std::string> others;                 // that might have been meant
};

// The paths that match one of the request's patterns.
Result<std::vector<std::string>> expand(platform::Objects& objects, const Request& request,
                                        const std::string& pattern);

// Safe on any thread. `files` is how many the job has, since they share its room for pins.
Result<Contents> look_into(platform::Objects& objects, const std::string& path,
                           const std::vector<std::string>& names, const Request& request, std::size_t files);

}  // namespace tidewright::dataset
