// The audit of a finished field: what was concluded from some of the files' contents is held against the
// rest, whatever the kind of grid. docs/wind-files.md lists the checks.
#pragma once

#include "dataset/mesh/describe.hpp"

namespace tidewright::dataset {

// The field has its grid, its levels and its variables.
Result<> audit(platform::Objects& objects, const Request& request, Surveys surveys,
               const field::Description& field);

}  // namespace tidewright::dataset
