// Chooses the sizes of bricks, shards and legs.
#pragma once

#include "job/job.hpp"

namespace tidewright::job {

struct ClusterShape {
  std::uint32_t nodes = 1;
  std::uint32_t threads = 1;                     // in all
  std::uint64_t field_memory_bytes = 256 * MiB;  // of the node with the least

  void serialize(auto& archive) { archive(nodes, threads, field_memory_bytes); }
};

// No chunk is larger than this, so each fits in a frame.
constexpr std::size_t chunk_bytes_max = 12 * MiB;
constexpr std::uint64_t shards_max = 2'000'000;

// Fills in whatever job.plan leaves at 0. The physics' columns and state must be known.
// A plan that would overwhelm a node is bad input.
Result<> complete_plan(Job& job, const ClusterShape& cluster);

}  // namespace tidewright::job
