// A total of rain that the job declares "running" must never fall.
#pragma once

#include "job/job.hpp"
#include "job/section.hpp"

namespace tidewright::job {

// Reads each such total throughout the run, in every cell of the first member, and refuses it at a fall. A
// reset may leave no fall where the particles are. The other members are judged only there: see
// physics::Weather.
void check_running_totals(const Section& field, const Job& job);

}  // namespace tidewright::job
