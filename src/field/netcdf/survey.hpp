// What one file says about one variable: its coordinates, its times, its units and its layout.
#pragma once

#include "field/netcdf/dataset.hpp"
#include "field/netcdf/describe.hpp"

namespace tidewright::field::netcdf {

struct Coordinate {
  std::string name;            // empty if the variable has no such dimension
  std::string units;           // may be empty for a single level
  std::vector<double> points;  // in the file's order
  std::string positive;        // "up", "down" or empty

  void serialize(auto& archive) { archive(name, units, points, positive); }
};

struct Survey {
  std::string path, name;
  std::string units;     // may be empty
  std::string positive;  // the direction of a vertical wind, if the file gives it
  std::array<Coordinate, 3> axes;
  Calendar calendar = Calendar::standard;
  std::vector<double> times;  // seconds since 1970, in the file's order
  Layout layout;
  bool compressed = false;

  tl::unexpected<Error> refuse(const std::string& problem_and_remedy) const;
  void serialize(auto& archive) {
    archive(path, name, units, positive, axes, calendar, times, layout, compressed);
  }
};

// Refuses, by name, the kinds of grid that we cannot trace on.
Result<Survey> survey(const Dataset& dataset, const Array& array, const std::string& path,
                      const Request& request);

}  // namespace tidewright::field::netcdf
