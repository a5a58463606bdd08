// Looks through a job's NetCDF files, checks them, and describes the field that they hold.
// It reads every file's header and coordinates, and a small sample of the wind.
#pragma once

#include <filesystem>
#include <map>

#include "base/result.hpp"
#include "field/calendar.hpp"
#include "field/description.hpp"

namespace tidewright::field::netcdf {

// The job file's [field] table, and the span of its run.
struct Request {
  std::filesystem::path folder;       // patterns are relative to this
  std::vector<std::string> patterns;  // `files`: a shell pattern for each member, with {a,b} allowed
  std::vector<std::string> wind;      // two or three names
  std::vector<std::string> scalars;
  std::map<std::string, std::string> units;  // [field.units]: by variable or coordinate; overrules the files
  std::string calendar;                      // if not empty, overrules the files
  double radius = 6'371'229;                 // used if the grid is in longitude and latitude
  Date start, end;                           // in either order
};

// The description has every snapshot of the files, not only the run's, and its calendar is one that
// calendar_named() knows. `top_and_bottom` is left to the caller.
// Errors are bad_input, and name the data file, the variable and the remedy.
Result<Description> describe_files(const Request& request);

}  // namespace tidewright::field::netcdf
