// What one file says about one variable: its coordinates, its times, its members and its units.
#pragma once

#include "dataset/cf/curved.hpp"
#include "dataset/cf/hybrid.hpp"
#include "dataset/cf/times.hpp"

namespace tidewright::dataset::cf {

struct Coordinate {
  std::string name;            // empty if the variable has no such dimension
  std::string units;           // may be empty for a single level
  std::vector<double> points;  // in the file's order
  std::string positive;        // "up", "down" or empty
};

struct Survey {
  std::string path, name;
  std::string units;                 // may be empty
  std::string toward;                // where a positive wind blows, such as "up" or "east", if the file says
  std::string sign_of_grib_grid;     // why a wind may lie along a map that it had as GRIB, if it may
  bool is_named_by_iris = false;     // from GRIB: then it is x_wind or y_wind, whichever way it points
  bool is_said_positive_up = false;  // in those words, and not just by a name such as "upward velocity"
  bool may_be_down = false;          // its long_name hints at that, but could not turn an upward wind round
  std::array<Coordinate, 3> axes;
  std::optional<Coordinate> lone_level;        // a level that is given as a single number, with no dimension
  std::optional<double> height_apart;          // as in field::Vertical
  std::optional<Hybrid> hybrid;                // then z's points are its pressures()
  bool is_logarithm = false;                   // as far as its names tell
  std::optional<bool> holds_logarithms;        // if its names deny that, or its values tell
  std::optional<Curved> curved;                // then x and y only label its columns and rows
  std::array<std::string, 2> dimension_names;  // of x and y
  bool steady = false;                         // then it has one time, which means nothing
  Times times;
  std::vector<double> members;              // their numbers, in the file's order; empty if it gives none
  std::vector<std::string> member_labels;   // if those numbers are only places, and it has strings for them
  std::vector<std::string> loose_labels;    // or else strings that repeat, or the label of its only member
  std::array<std::int8_t, 5> dimensions{};  // as in Layout

  tl::unexpected<Error> refuse(const std::string& problem_and_remedy) const {
    return refusal(path, name, problem_and_remedy);
  }
};

// Refuses, by name, the kinds of grid that we cannot trace on.
Result<Survey> survey(Variable variable);

}  // namespace tidewright::dataset::cf
