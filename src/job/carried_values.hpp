// The variables that an earlier job recorded become its particles' starting values.
#pragma once

#include "job/last_records.hpp"

namespace tidewright::job {

// The submission has a seed for each record, and `last` no longer has the position.
void carry_values(const Origin& earlier, LastRecords& last, Submission& submission);

// Whether a number means the same in both.
bool are_same_units(std::string one, std::string other);
// For refusals: the line under [particles] which says that a value is taken up in these units, and the words
// for one that is not.
std::string units_line(const std::string& name, const std::string& units);
std::string other_units_text(const std::string& name, const std::string& theirs, const std::string& ours);

}  // namespace tidewright::job
