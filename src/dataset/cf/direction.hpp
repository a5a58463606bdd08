// Which way a component of the wind points.
#pragma once

#include "dataset/cf/prose.hpp"

namespace tidewright::dataset::cf {

// What a description of a vertical wind says. It is `unknown` unless it has only listed words and phrases.
Said said_in(const std::string& description);

struct Survey;

struct Direction {
  std::string toward;    // where a positive wind blows, such as "up", "east" or "x", if there is evidence
  std::string evidence;  // for `describe`
  std::string doubt;     // why it cannot be traced without a key, if so
  bool is_overruled = false;  // a vertical wind's file says the opposite of the job
  bool is_regridded = false;  // a wind in doubt has left the grid along which it may lie
};

// `found` has its grid. Notes the variable's producers too.
Result<Direction> read_direction(const Variable& variable, const Survey& found);

// 1 if the wind runs along its axis, and -1 if against it, as an upward wind does against depths.
Result<double> direction_of(const Survey& wind, int axis);

// Refuses a horizontal wind that may lie along a map, whatever it is called.
Result<> check_turned(const Survey& wind, const Request& request);

// One key cannot speak for files that differ.
Result<> check_same_direction(const Survey& first, const Survey& other);

}  // namespace tidewright::dataset::cf
