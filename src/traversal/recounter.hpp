// Carries out orders to recount. It releases a copy of each of a shard's particles, as they began a leg.
// These are stepped like any others, but make no results besides their sums, and vanish at the end of the
// leg.
#pragma once

#include <deque>

#include "ledger/ledger.hpp"
#include "ledger/order.hpp"
#include "store/keeper.hpp"
#include "traversal/sum_outbox.hpp"

namespace tidewright::traversal {

// The keeper and the outbox must outlive it.
class Recounter {
 public:
  using Seeding = ledger::Ledger::Seeding;

  Recounter(store::Keeper& keeper, SumOutbox& outbox, job::SharedJob job, NodeId self)
      : keeper_(keeper), outbox_(outbox), job_(std::move(job)), self_(self) {}

  // It replaces the orders of the member's earlier recounts.
  void take(ledger::TraceOrder order);
  // Orders are taken one at a time. One that cannot be had is left out, and the coordinator tries again.
  std::optional<Seeding> next_seeding();
  void put_back(Seeding seeding);  // unfinished
  void take_seeded(const Seeding& seeding);
  // Particles that are to be stepped, for the caller to take away.
  Bytes& released() { return released_; }
  // Lowers them to the legs of which it has particles still to release, by member.
  void lower(std::map<std::uint32_t, std::uint32_t>& oldest_legs) const;

 private:
  struct Shard {
    ledger::TraceOrder order;
    std::optional<Bytes> particles;  // the checkpoint, once it has come
    Bytes seeded;                    // so far
    bool is_seeding = false;
  };

  void release(const Shard& shard, ByteView seeds);

  store::Keeper& keeper_;
  SumOutbox& outbox_;
  const job::SharedJob job_;
  const NodeId self_;
  std::deque<ledger::TraceOrder> waiting_;
  std::shared_ptr<Shard> in_hand_;
  Bytes released_;
};

}  // namespace tidewright::traversal
