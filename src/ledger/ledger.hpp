// One job's homes on one node. Shards begin in the order given, as far as memory allows.
#pragma once

#include <map>
#include <set>

#include "job/activity.hpp"
#include "ledger/home.hpp"
#include "ledger/order.hpp"
#include "platform/platform.hpp"
#include "store/keeper.hpp"

namespace tidewright::ledger {

class Ledger {
 public:
  struct Seeding {
    std::uint32_t shard = 0;
    std::weak_ptr<bool> admitted;
    std::vector<job::Seed> rows;
    Bytes particles;  // the answer; if it is put back, with zeros for those that are left
  };

  struct Sealing {
    std::uint32_t shard = 0;
    std::weak_ptr<bool> admitted;
    Home::Closed closed;
    Result<SharedBytes> chunk;
    Marks opening = 0;  // if the job has grids

    void run() {  // on any thread
      chunk = closed.leg.seal(closed.tally);
      opening = closed.leg.opening();
    }
  };

  // The job must outlive the ledger.
  Ledger(platform::Platform platform, store::Keeper& keeper, JobId id, const job::Job& job, NodeId self);

  // If the shard is here already the order is ignored, unless it names a leg that the shard has left behind.
  // That leg has been lost, so the shard goes back to it.
  void trace(TraceOrder order);
  void abandon(std::uint32_t shard);
  // Begins waiting shards within this much particle memory, or one if there is none. Call it before
  // `next_seeding`.
  void admit(std::size_t memory_bytes);
  // The least that the admitted shards need, with their particles.
  std::size_t reserved_bytes() const;
  // What the homes held at the last `admit`.
  std::size_t held_bytes() const { return held_bytes_; }
  // A shard whose particles the physics must seed. Give it back, with them or to be tried again.
  std::optional<Seeding> next_seeding();
  void take_seeded(Seeding seeding);
  void put_back(Seeding seeding);
  // A complete leg. Run it, and give it back.
  std::optional<Sealing> next_sealing();
  void take_sealed(Sealing sealing);

  // Items that are malformed, or of shards that are not at home, are ignored.
  void take(const BundleHead& head, ByteView items);
  // As Home::chase, for every home. `still` counts only for legs within `limits`.
  void chase(const job::Occupancy& occupancy, platform::Duration quiet, platform::Duration still = {},
             const job::LegLimits& limits = {});

  // Particles that are to be stepped, for the caller to take away.
  Bytes& released() { return released_; }

  std::vector<std::uint32_t> shards() const;
  job::LegLimits leg_limits() const;
  bool lacks_room() const { return !waiting_.empty(); }
  // The shards that have not begun hold as many rows of the seed file as they should.
  bool has_rows_enough() const;
  // Some shard that has been admitted has yet to release its particles.
  bool is_starting() const;
  const std::optional<Error>& failure() const { return failure_; }

 private:
  struct Shard {
    TraceOrder order;
    store::Checkpoint checkpoint;  // until it is seeded
    Bytes seeded;                  // likewise
    std::unique_ptr<Home> home;
    // Answers that come after the shard has gone find this expired.
    std::shared_ptr<bool> admitted;
    std::set<std::uint32_t> stored_legs;
    std::size_t unstored_bytes = 0;

    bool has_passed(std::uint32_t leg) const { return leg < order.first_leg || stored_legs.contains(leg); }
  };
  // Where a bundle's items for one shard go.
  struct Addressee {
    std::uint32_t shard = 0;
    Home* home = nullptr;
    Leg* leg = nullptr;
  };

  const Addressee& addressee(std::uint32_t shard, const BundleHead& head);
  void take_each(const BundleHead& head, ByteView items, auto&& take_one);

  platform::Platform platform_;
  store::Keeper& keeper_;
  JobId id_;
  const job::Job& job_;
  NodeId self_;
  std::map<std::uint32_t, Shard> shards_;
  std::deque<std::uint32_t> waiting_, unseeded_;
  std::set<std::uint32_t> closable_;  // shards that may have a complete leg
  std::size_t trajectories_ = 0;      // of the admitted shards
  std::uint32_t open_legs_;           // that each of them has room for
  std::size_t unstored_bytes_ = 0, sealing_bytes_ = 0;
  std::size_t held_bytes_ = 0, memory_bytes_ = 0;
  bool warned_of_room_ = false;
  Bytes released_;
  std::optional<Error> failure_;

  // Of the bundle in hand. A node's shards are mostly consecutive, so few of them collide.
  std::array<std::optional<Addressee>, 64> addressees_;
  platform::Instant now_{};
};

}  // namespace tidewright::ledger
