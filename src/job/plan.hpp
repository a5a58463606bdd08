// Chooses the sizes of bricks, shards and legs.
#pragma once

#include "job/job.hpp"

namespace tidewright::job {

struct ClusterShape {
  std::uint32_t nodes = 1;
  std::uint32_t threads = 1;                        // in all
  std::uint64_t field_memory_bytes = 256 * MiB;     // of the node with the least
  std::uint64_t particle_memory_bytes = 256 * MiB;  // likewise
  // Of all nodes together, also those that are away or draining; 0 for just these.
  std::uint64_t all_particle_memory_bytes = 0;
  bool has_disk_cache = false;  // on any node

  void serialize(auto& archive) {
    archive(nodes, threads, field_memory_bytes, particle_memory_bytes, all_particle_memory_bytes,
            has_disk_cache);
  }
};

// No chunk is larger than this, so each fits in a frame.
constexpr std::size_t chunk_bytes_max = 12 * MiB;
// What a sum shard is planned to have in one leg. It has room for a few times as many.
constexpr std::uint64_t cells_per_sum_part = 250'000;
constexpr std::uint64_t shards_max = 2'000'000;
// Every node keeps a few words for each leg.
constexpr std::uint64_t legs_max = 500'000;
// A shard's rows of the seed file are all in the coordinator's cache at once, and then in one order.
constexpr std::size_t shard_rows_bytes_max = 4 * MiB;
// Of one such row in memory, which is more than it takes elsewhere. 0 if the job has no seed file.
std::uint64_t seed_row_bytes(const Job& job);

// Particles go on into the next leg while the slowest finish theirs, so a home has room for two at least.
constexpr std::uint32_t open_legs_min = 2;
// The most that one trajectory's results of one leg take at its home.
std::uint64_t leg_bytes(const Job& job);
// The particle memory that a trajectory needs: at its home, and for the particle wherever that waits.
std::uint64_t trajectory_bytes_min(const Job& job);
// How many legs a home can keep open with this much particle memory for each trajectory.
std::uint64_t open_legs_within(const Job& job, std::uint64_t bytes);

// Fills in whatever job.plan leaves at 0. The physics' columns and state must be known.
// It lengthens legs and shrinks shards that are beyond the bounds above, since no result depends on them.
// A plan that would overwhelm a node is bad input.
Result<> complete_plan(Job& job, const ClusterShape& cluster);

// What the job's mesh takes of each node's field memory. A small one is part of the node's overhead.
std::uint64_t mesh_bytes(const Job& job);

}  // namespace tidewright::job
