// The home of one sum shard. It adds up what nodes send for each leg, and closes a leg once its marks cancel.
// It never asks for anything: the coordinator orders a recount of a leg that does not balance.
#pragma once

#include <map>

#include "job/summing.hpp"
#include "ledger/sum_message.hpp"
#include "store/chunk.hpp"
#include "sums/packed_table.hpp"

namespace tidewright::ledger {

class SumHome {
 public:
  // A leg that balances, taken from its home so that any thread can seal it.
  struct Closed {
    store::ChunkKey key;
    sums::PackedTable table;

    // Brings `tally` from the start of the leg to its end.
    Result<SharedBytes> seal(const job::Job& job, store::Tally& tally) &&;
  };

  // For legs [first.leg, end_leg). The job must outlive it.
  SumHome(const job::Job& job, store::ChunkKey first, std::uint32_t end_leg)
      : job_(job), next_(first), end_leg_(end_leg) {}

  // What is malformed, or for a leg that is not open, is ignored. Fails if the cells are too many.
  // The job's `homes` on this node share the room for cells that are not packed.
  Result<> take(std::uint32_t leg, const SumMessage& message, std::size_t homes = 1);
  // Throws away what a new recount replaces.
  void hear(job::Recount recount);

  bool can_close() const { return is_balanced(next_.leg); }
  Closed close();
  bool has_closed_all() const { return next_.leg == end_leg_; }

  job::SumProgress progress() const;
  // The first leg that particles are not to enter yet.
  std::uint32_t leg_limit() const;

 private:
  struct Account {
    std::uint32_t serial = 0;
    sums::PackedTable table;
    Marks marks = 0;
    std::vector<bool> opened;  // by the member's shard
    std::uint32_t openings = 0, news = 0;
    Marks opening_marks = 0;
  };

  Account* open(std::uint32_t leg);
  void renew(Account& account, std::uint32_t serial);
  bool has_room_for(std::uint32_t leg) const;
  void keep_within_memory(std::size_t homes);
  bool is_balanced(std::uint32_t leg) const;
  std::uint32_t legs_with_room() const;

  const job::Job& job_;
  store::ChunkKey next_;  // the first leg that is not closed
  const std::uint32_t end_leg_;
  std::map<std::uint32_t, Account> legs_;
  std::uint32_t serial_ = 0;
  std::size_t cells_most_ = 0;  // in any leg so far
};

}  // namespace tidewright::ledger
