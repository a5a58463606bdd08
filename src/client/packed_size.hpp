// How far a job's records shrink when they are stored. Neighbours are packed together, a slice at a time, so
// a few whole slices are traced here, and packed as a home would pack them.
#pragma once

#include <chrono>

#include "job/job.hpp"

namespace tidewright::client {

// For a job with its plan, whose records take at least `unpacked_bytes`. It goes by the slice that shrinks
// most.
double packed_bytes_min(const job::Submission& submission, double unpacked_bytes,
                        std::chrono::duration<double> time_max);

}  // namespace tidewright::client
