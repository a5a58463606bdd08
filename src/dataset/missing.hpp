// Braces may offer a choice, as in "{w,omega}.nc", or name a file that has been lost.
#pragma once

#include "dataset/paths.hpp"

namespace tidewright::dataset {

// With a 0 for each run of digits.
std::string without_numbers(std::string path);

// `bad_input` unless the files of the field's last member show that those which the match lacks would have
// added no times, no levels, and no members if those are `numbered`. A wind that may be split by level, and
// has only one, has a `lone_level_hpa`.
Result<> check_missing(const field::Description& field, const Match& match, bool numbered,
                       std::optional<double> lone_level_hpa);

}  // namespace tidewright::dataset
