// What nodes and the coordinator tell each other about the sums of a job's grids.
// journal/each-step-once.md has the protocol.
#pragma once

#include <vector>

#include "base/ids.hpp"

namespace tidewright::job {

// One more attempt to count every step of some of a member's legs. The first attempt needs none.
struct Recount {
  static constexpr std::uint32_t legs_max = 16;

  std::uint32_t leg = 0, legs = 0;  // the first, and how many
  std::uint32_t serial = 0;         // it rises with each of a member's; 0 for none

  // Its particles carry this. They are few, so an old one may pass for the new, and spoil it.
  std::uint8_t tag() const { return serial == 0 ? 0 : 1 + serial % 3; }
  bool operator==(const Recount&) const = default;
  void serialize(auto& archive) { archive(leg, legs, serial); }
};

// What the home of a sum shard reports.
struct SumProgress {
  std::uint32_t shard = 0;
  std::uint32_t leg = 0;   // the oldest that does not balance; the number of legs if there is none
  std::uint32_t legs = 0;  // how many in a row do not, from that one; Recount::legs_max at most
  std::uint32_t news = 0;  // messages taken for the oldest
  Recount recount;         // the last that it has heard of

  void serialize(auto& archive) { archive(shard, leg, legs, news, recount); }
};

// What all nodes hear of one member.
struct Summing {
  static constexpr NodeId finished = no_node - 1;

  std::vector<NodeId> homes;  // by part: no_node while it has none, and `finished` if it needs none
  Recount recount;

  void serialize(auto& archive) { archive(homes, recount); }
};

}  // namespace tidewright::job
