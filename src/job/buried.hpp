// Finds the rows of a seed file that are under the ground. It reads the surface pressure alone.
#pragma once

#include "job/job.hpp"

namespace tidewright::job {

struct Buried {
  std::size_t row;
  std::uint32_t member;  // the first in which it is
  double ground;
};

// Rounding may put a seed that was meant to be on the ground this far under it.
constexpr double ground_slack = 1e-6;

// By row. None, if the field has no ground.
Result<std::vector<Buried>> find_buried(const Job& job, std::span<const Seed> seeds);

}  // namespace tidewright::job
