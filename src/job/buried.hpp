// Finds the seeds that are not in the air: under the ground, or above a top level that follows it. It reads
// the surface pressure alone.
#pragma once

#include "field/levels.hpp"
#include "job/job.hpp"

namespace tidewright::job {

struct Buried {
  std::size_t row;
  std::uint32_t member;  // the first in which it is
  double wall;           // the ground or the top level, whichever it is beyond
};

// Rounding may put a seed that was meant to be on the ground this far under it, and likewise at the top.
constexpr double ground_slack = 1e-6;

// A single level stands for any z.
inline bool is_above_top(double z, double ground, const field::Levels& levels, double slack = ground_slack) {
  return levels.cells > 0 && z < levels.walls(ground).low * (1 - slack);
}

// By row. None, if the field has no ground. Members share the rows, unless they are an earlier job's.
// Those may be only a part, with `rows_before` them.
Result<std::vector<Buried>> find_buried(const Job& job, std::span<const Seed> seeds,
                                        double slack = ground_slack, std::uint64_t rows_before = 0);

// Such as "300 is above the top level, which is at 600 hPa there".
std::string why_buried(const Job& job, const Seed& seed, const Buried& buried);

}  // namespace tidewright::job
