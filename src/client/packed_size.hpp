// How far a job's records shrink when they are stored. Neighbours are packed together, a slice at a time, so
// a few whole slices are traced here, and packed as a home would pack them.
#pragma once

#include <chrono>

#include "job/job.hpp"

namespace tidewright::client {

struct Packing {
  double share = 1;       // that is left of the slice that shrinks most
  double seen_bytes = 0;  // of the job's records, that the slices speak for

  double bytes_min(double unpacked_bytes) const;
};

// For a job with its plan.
Packing sample_packing(const job::Submission& submission, std::chrono::duration<double> time_max);

}  // namespace tidewright::client
