// A chunk: one shard's records for one leg, and its particles at the end of that leg.
// It is immutable, and the same bytes whoever computes it.
#pragma once

#include <compare>

#include "job/digest.hpp"
#include "job/job.hpp"

namespace tidewright::store {

struct ChunkKey {
  JobId job = 0;
  std::uint32_t shard = 0;
  std::uint32_t leg = 0;

  auto operator<=>(const ChunkKey&) const = default;
  void serialize(auto& archive) { archive(job, shard, leg); }
};

// A shard's totals from the start of the run to the end of a leg, so the last leg speaks for all.
struct Tally {
  job::Digest digest;
  std::uint64_t steps = 0;
  std::uint64_t finished = 0;  // trajectories that have ended

  bool operator==(const Tally&) const = default;
  void serialize(auto& archive) { archive(digest, steps, finished); }
};

// All that a home needs to begin the next leg.
struct Checkpoint {
  Tally tally;
  Bytes particles;  // every one of the shard's, in order, ended or not, with `home` cleared
};

class ChunkBuilder {
 public:
  ChunkBuilder(const job::Job& job, ChunkKey key);
  // In order of trajectory, and then of step.
  void add(Trajectory trajectory, Step step, ByteView values);
  SharedBytes seal(const Checkpoint& checkpoint) &&;
};

}  // namespace tidewright::store
