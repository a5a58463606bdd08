// How sums travel to the homes of a member's sum shards, with the proof that each step is in them once.
//
// A particle has a mark at each step. A shard opens a leg with the marks of its particles, where they begin
// it. A visit takes away each particle's mark as it came, and adds the one with which it left, unless it has
// ended or reached the end of the leg. All that cancels if every step was taken once, and but for one chance
// in 2^64 only then. Sums and marks are in the same message, so one is never lost or repeated without the
// other.
#pragma once

#include "base/wire.hpp"
#include "sums/parts.hpp"

namespace tidewright::ledger {

using Marks = std::uint64_t;  // added up, modulo 2^64

inline Marks mark_of(Trajectory trajectory, Step step) {
  return sums::mixed(sums::mixed(trajectory + 0x9e3779b97f4a7c15) + step * 0xd1342543de82ef95);
}

struct Opening {
  std::uint32_t shard = 0;
  Marks marks = 0;

  void serialize(auto& archive) { archive(shard, marks); }
};

// For one part of one member's leg.
struct SumMessage {
  std::uint32_t part = 0;
  std::vector<Opening> openings;  // the same in every attempt, so they may be repeated
  std::uint32_t serial = 0;       // of the leg's last job::Recount, as far as the sender knows
  Marks marks = 0;
  Bytes entries;  // by sums::encode(), or empty

  void serialize(auto& archive) { archive(part, openings, serial, marks, entries); }
};

}  // namespace tidewright::ledger
