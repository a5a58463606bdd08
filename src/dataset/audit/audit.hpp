// The audit of a finished field: what was concluded from some of the files' contents is held against the
// rest, whatever the kind of grid. docs/wind-files.md lists the checks.
#pragma once

#include "dataset/mesh/describe.hpp"

namespace tidewright::dataset {

// Under which it gives the ground's height or geopotential. Empty if it does not.
std::string name_as_ground(const Array& array);
// Whether its units allow that, and no standard name says that it is something else.
bool may_be_ground(const Array& array);
// Whether it may give each point of some levels a height, a depth or a pressure. Those are audit()'s
// `rivals`.
bool may_place_levels(const Array& array);
using Grounds =
    std::map<std::string, std::string>;  // by such a name, the first of the job's files that has it

// The field has its grid, its levels and its variables.
Result<> audit(platform::Objects& objects, const Request& request, Surveys surveys,
               const field::Description& field, const Grounds& grounds, const Grounds& rivals);

}  // namespace tidewright::dataset
