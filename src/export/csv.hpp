// Trajectories as CSV: `trajectory,time,<recorded variables>`, with numbers as std::to_chars prints them.
#pragma once

#include <cstdio>

#include "job/digest.hpp"
#include "job/selection.hpp"
#include "job/track.hpp"

namespace tidewright::exports {

// Calls the source once, and flushes `out`. After an error, what was printed ends with a whole trajectory.
Result<> print_csv(const job::Job& job, const job::TrackSource& source, job::TrajectoryRange range,
                   std::FILE* out);
// The source gives the selection, by the places of its trajectories.
Result<> print_selection(job::Job job, const job::TrackSource& source, const job::Selection& selection,
                         std::FILE* out);
Result<job::Digest> print_and_digest_csv(const job::Job& job, const job::TrackSource& source,
                                         job::TrajectoryRange range, std::FILE* out);

}  // namespace tidewright::exports
