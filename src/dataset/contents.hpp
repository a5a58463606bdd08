// What each of a job's files holds, before it is compared with any other.
#pragma once

#include <set>

#include "dataset/buffered.hpp"
#include "dataset/cf/survey.hpp"
#include "dataset/paths.hpp"

namespace tidewright::dataset {
namespace grib {
class Likeness;
}

struct Contents {
  struct Variable {
    cf::Survey survey;
    field::Layout layout;
  };

  field::File file;
  std::vector<std::optional<Variable>> variables;  // those that were asked for, in that order
  std::vector<std::string> surface_pressures;      // the variables that may be it
  std::vector<std::string> grounds;                // those that give the ground's height, or may
  std::vector<std::string> rivals;                 // those that may place the levels
  std::vector<std::string> others;                 // that might have been meant
  std::vector<std::string> given_units;            // its arrays that [field.units] names
  std::string levels_passed_over;                  // as in second_store.hpp
};

// Safe on any thread. `files` is how many the job has, since they share its room for pins.
// The variables in `dated` keep their times, whatever [field] steady says. There may be no likeness.
Result<Contents> look_into(platform::Objects& objects, const Paths& paths,
                           const std::vector<std::string>& names, const Request& request, std::size_t files,
                           HeadBytes& heads, const std::set<std::string>& dated, grib::Likeness* likeness);

}  // namespace tidewright::dataset
