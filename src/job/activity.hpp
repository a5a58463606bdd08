// What a node is doing for a job, and what it hears back about all the others.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/result.hpp"

namespace tidewright::job {

// Totals since the node began to work on the job.
struct Counts {
  std::uint64_t steps = 0;  // all that it took, useful or not
  std::uint64_t hops = 0;
  std::uint64_t messages = 0;
  std::uint64_t wire_bytes = 0;
  std::uint64_t field_bytes_loaded = 0;
  std::uint64_t source_bytes_read = 0;  // from files or object stores, as stored

  void fields(auto& visit) {
    visit(100, steps);
    visit(101, hops);
    visit(102, messages);
    visit(103, field_bytes_loaded);
    visit(104, wire_bytes);
    visit(105, source_bytes_read);
  }
};

// Seconds of a node's stepping threads, since it started.
struct TimeSpent {
  double stepping = 0, loading = 0, messaging = 0, storing = 0, idle = 0;

  double busy() const { return stepping + loading + messaging + storing; }
  double all() const { return busy() + idle; }
  void serialize(auto& archive) { archive(stepping, loading, messaging, storing, idle); }
};

// Seconds of a node's threads on one job's tasks, since it began.
struct Effort {
  double working_s = 0;
  double as_replica_s = 0;  // the part that was in others' bricks

  void serialize(auto& archive) { archive(working_s, as_replica_s); }
};

// For each member with particles waiting or being stepped: the first step of the oldest such window.
using Frontier = std::map<std::uint32_t, Step>;

// By node: the size of its block, for each of its threads. Empty while all are even.
using BlockSizes = std::vector<std::uint8_t>;
inline constexpr std::uint8_t even_block_size = 64;

struct Activity {
  JobId job = 0;
  Counts counts;
  Effort effort;
  Frontier frontier;
  // Shards that this node is home to. One stays here until its last chunk is stored twice.
  std::vector<std::uint32_t> shards;
  // `unavailable` pauses the job for as long as it is reported. Any other kind fails the job.
  std::optional<Error> trouble;
  std::string printed;  // by the physics, all told; empty unless that has just changed

  void serialize(auto& archive) { archive(job, counts, effort, frontier, shards, trouble, printed); }
};

struct Pulse {
  JobId job = 0;
  // The least of the latest frontiers of all living nodes. It misses particles between nodes, so it
  // is a hint, never a proof.
  Frontier frontier;
  std::uint64_t spare_steps = 0;  // that idle threads could have taken since the last pulse
  BlockSizes block_sizes;
};

}  // namespace tidewright::job
