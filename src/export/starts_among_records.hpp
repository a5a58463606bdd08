// Seeks all of a stored job's starting places in the export that its own would replace. The job itself keeps
// only a few of them: see unnamed_inputs.hpp.
#pragma once

#include <filesystem>

#include "job/selection.hpp"
#include "job/track.hpp"

namespace tidewright::exports {

// A source of that part of the job's results, whose ranges are of places among its trajectories.
using Select = std::function<job::TrackSource(job::Selection)>;

// Bad input, if a particle of the job goes on from one in that file, or if its records cannot tell.
Result<> check_gave_no_start(const std::filesystem::path& out, const job::Job& job, JobId id,
                             const Select& select);

}  // namespace tidewright::exports
