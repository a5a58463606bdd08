// The variables that an earlier job recorded become its particles' starting values.
#pragma once

#include "job/last_records.hpp"

namespace tidewright::job {

// For both of these, `last` no longer has the position.
void name_values(const Origin& earlier, const LastRecords& last, Submission& submission);
void check_values(const Origin& earlier, const LastRecords& last, const Physics& physics);

}  // namespace tidewright::job
