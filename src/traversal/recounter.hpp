// Carries out orders to recount. From the loose ends that all nodes have sent it, it knows how often each
// step of a shard's leg has been counted. It releases copies of those particles, as they began the leg, that
// need correcting. These are stepped like any others, but make no results besides their sums.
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

  Recounter(store::Keeper& keeper, SumOutbox& outbox, job::SharedJob job)
      : keeper_(keeper), outbox_(outbox), job_(std::move(job)) {}

  void hear(const job::Pulse& pulse);
  // Ends beyond it are dropped, and the recount is refused.
  void set_room(std::size_t bytes) { room_bytes_ = bytes; }
  void take_ends(const ledger::BundleHead& head, ByteView ends);
  // It replaces the orders of the member's earlier recounts.
  void take(ledger::TraceOrder order);
  // Orders are taken one at a time. One that cannot be had is left out, and the coordinator tries again.
  std::optional<Seeding> next_seeding();
  void put_back(Seeding seeding);  // unfinished
  void take_seeded(const Seeding& seeding);
  // Particles that are to be stepped. Those of one leg leave together, so that its wind is read once.
  Bytes take_released();
  const std::map<std::uint32_t, std::uint32_t>& refused() const { return refused_; }  // as in job::Activity
  // Lowers them to the legs of which it has particles still to release, by member.
  void lower(std::map<std::uint32_t, std::uint32_t>& oldest_legs) const;

 private:
  struct Shard {
    ledger::TraceOrder order;
    std::optional<Bytes> particles;  // the checkpoint, once it has come
    Bytes seeded;                    // so far
    bool is_seeding = false;
  };

  bool is_stale(std::uint32_t shard, std::uint32_t leg, std::uint32_t serial) const;
  void release(const Shard& shard, ByteView seeds);

  store::Keeper& keeper_;
  SumOutbox& outbox_;
  const job::SharedJob job_;
  std::map<std::uint32_t, job::Summing> summing_;
  std::map<std::uint32_t, std::uint32_t> refused_;
  std::map<std::array<std::uint32_t, 3>, ledger::LooseEnds> ends_;  // by shard, leg and serial
  std::size_t ends_bytes_ = 0, room_bytes_ = 0;
  std::deque<ledger::TraceOrder> waiting_;
  std::shared_ptr<Shard> in_hand_;
  Bytes released_;
  std::uint32_t released_member_ = 0, released_leg_ = 0;
};

}  // namespace tidewright::traversal
