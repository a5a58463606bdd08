// The variables that an earlier job recorded become its particles' starting values.
#pragma once

#include "job/last_records.hpp"

namespace tidewright::job {

// For both of these, `last` no longer has the position.
void name_values(const Origin& earlier, const LastRecords& last, Submission& submission);
void check_values(const Origin& earlier, const LastRecords& last, const Physics& physics);

// Whether a number means the same in both.
bool are_same_units(std::string one, std::string other);
// For refusals: the line under [particles] which says that a value is taken up in these units, and the words
// for one that is not.
std::string units_line(const std::string& name, const std::string& units);
std::string other_units_text(const std::string& name, const std::string& theirs, const std::string& ours);

}  // namespace tidewright::job
