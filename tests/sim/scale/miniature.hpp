// A job too large to trace in one process, and a small one that stands for it. The two have the same
// bricks, windows, shards and legs, so placement, routing, storage and control are all at full size.
#pragma once

#include "job/plan.hpp"
#include "platform/network.hpp"

namespace tidewright::sim {

struct Shrinkage {
  std::uint32_t particles = 1;  // that one stands for
  std::uint32_t steps = 1;      // likewise
  std::uint32_t cells = 1;      // likewise, along each axis
  std::uint32_t legs = 0;       // if not 0, the job ends after this many, but keeps the plan of the whole
  bool only_along_x = false;    // so tiles keep their true share of halo
  // For a job on real files: settings that name the same winds on fewer points, which are quicker to read.
  std::vector<std::string> coarse;
};

struct Miniature {
  job::Job full;
  job::Submission small;
  double field_byte_weight = 1;              // a brick's bytes in the one, over those in the other
  std::optional<field::Description> coarse;  // real files, from which the small job's values are taken

  // How many of the full job's each of the small one's stands for. Rounding makes them differ from the wish.
  double particle_weight() const;
  double step_weight() const;  // with the particles'
  // From now on, nodes decide on hops, cuts and leads by the size of the full job's bricks.
  void weigh_loads() const;
};

// With `in_files`, a job with a synthetic field is planned as if it read them.
Result<Miniature> shrink(const std::string& job_file, std::vector<std::string> settings,
                         const job::ClusterShape& cluster, Shrinkage shrinkage, bool in_files);

}  // namespace tidewright::sim
