// Finds the seeds that are not in the air: under the ground, or above a top level that follows it. It reads
// only the variables that give those.
#pragma once

#include "field/sampler.hpp"
#include "job/job.hpp"

namespace tidewright::dataset {
class Source;
}

namespace tidewright::job {

struct Buried {
  std::size_t row;
  std::uint32_t member;  // the first in which it is
  double wall;           // the ground or the top level, whichever it is beyond
};

// Rounding may put a seed that was meant to be on the ground this far under it, and likewise at the top.
constexpr double ground_slack = 1e-6;

// The air over one place. A `slack` is a share of the pressure, or where z is a height, of 8 km.
class Airspace {
 public:
  Airspace(field::Sampler& sampler, const field::Vec& position, double time);

  double ground() const { return z_is_height_ ? walls_.low : walls_.high; }
  double top() const { return z_is_height_ ? walls_.high : walls_.low; }
  bool is_under_ground(double z, double slack = ground_slack) const;
  bool is_above_top(double z, double slack = ground_slack) const;

 private:
  field::Walls walls_;
  bool z_is_height_, has_top_;  // a single level stands for any z
};

// Its bricks have only the variables that give the walls. It throws an Error if they cannot be read.
field::Sampler::Fetch fetch_walls(const field::Bricks& bricks, dataset::Source& source);

// By row. None, if the field has no ground. Members share the rows, unless they are an earlier job's.
// Those may be only a part, with `rows_before` them.
Result<std::vector<Buried>> find_buried(const Job& job, std::span<const Seed> seeds,
                                        double slack = ground_slack, std::uint64_t rows_before = 0);

// Such as "300 is above the top level, which is at 600 hPa there".
std::string why_buried(const Job& job, const Seed& seed, const Buried& buried);

}  // namespace tidewright::job
