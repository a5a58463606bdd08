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
};

struct Miniature {
  job::Job full;
  job::Submission small;
  double field_byte_weight = 1;  // a brick's bytes in the one, over those in the other

  // How many of the full job's each of the small one's stands for. Rounding makes them differ from the wish.
  double particle_weight() const;
  double step_weight() const;  // with the particles'
  std::size_t weigh(platform::Channel channel, ByteView frame) const;
  // From now on, nodes weigh a hop against loading one of the full job's bricks. Otherwise none would hop.
  void weigh_loads() const;
};

// The job must have a synthetic field and a built-in physics. With `in_files` it is planned as if it read
// them.
Result<Miniature> shrink(const std::string& job_file, std::vector<std::string> settings,
                         const job::ClusterShape& cluster, Shrinkage shrinkage, bool in_files);

}  // namespace tidewright::sim
