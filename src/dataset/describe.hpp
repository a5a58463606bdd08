// Looks through a job's files, checks them, pins them, and describes the field that they hold.
// It reads every file's header and coordinates, and a small sample of the wind.
#pragma once

#include "dataset/cf/request.hpp"
#include "field/description.hpp"

namespace tidewright::dataset {

// The description has every snapshot of the files, not only the run's, and its calendar is one that
// calendar_named() knows. `top_and_bottom` is left to the caller.
// Errors are bad_input, and name the data file, the variable and the remedy.
Result<field::Description> describe(platform::Objects& objects, Request request);

}  // namespace tidewright::dataset
