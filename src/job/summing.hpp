// What nodes and the coordinator tell each other about the sums of a job's grids.
// journal/each-step-once.md has the protocol.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace tidewright::job {

// The sums of some of a member's legs do not balance. Their homes empty them, and nodes send again what they
// have kept. Copies of particles then count the steps that nobody has, and take away those that were counted
// twice.
struct Recount {
  static constexpr std::uint32_t legs_max = 16;
  static constexpr Step corrected_steps_max = 65535;  // of a leg; a longer one is counted afresh

  std::uint32_t leg = 0, legs = 0;  // the first, and how many
  std::uint32_t serial = 0;         // it rises with each of a member's; 0 for none
  bool is_afresh = false;           // nodes drop what they have kept, so every step is taken again

  bool covers(std::uint32_t other) const { return other - leg < legs; }
  bool operator==(const Recount&) const = default;
  void serialize(auto& archive) { archive(leg, legs, serial, is_afresh); }
};

// What the home of a sum shard reports.
struct SumProgress {
  std::uint32_t shard = 0;
  std::uint32_t leg = 0;     // the oldest that does not balance; the number of legs if there is none
  std::uint32_t legs = 0;    // how many in a row do not, from that one; Recount::legs_max at most
  std::uint32_t news = 0;    // messages taken for the oldest
  std::uint32_t serial = 0;  // the highest of any recount that it has heard of

  void serialize(auto& archive) { archive(shard, leg, legs, news, serial); }
};

// What all nodes hear of one member.
struct Summing {
  static constexpr NodeId finished = no_node - 1;

  std::vector<NodeId> homes;       // by part: no_node while it has none, and `finished` if it needs none
  std::uint32_t stored_until = 0;  // the sums of all legs before this have two copies
  Recount recount;
  // While its orders are to come: the nodes that release its copies. They take the member's shards in turn.
  std::vector<NodeId> counters;

  void serialize(auto& archive) { archive(homes, stored_until, recount, counters); }
};

}  // namespace tidewright::job
