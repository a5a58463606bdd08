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
    std::vector<job::Seed> rows;
  };

  struct Sealing {
    std::uint32_t shard = 0;
    std::weak_ptr<bool> admitted;
    Home::Closed closed;
    Result<SharedBytes> chunk;

    void run() { chunk = closed.leg.seal(closed.tally); }  // on any thread
  };

  // The job must outlive the ledger. If it is `short_of_memory`, homes keep one leg fewer open: when the
  // disks lag, all the open legs fill up.
  Ledger(platform::Platform platform, store::Keeper& keeper, JobId id, const job::Job& job, NodeId self,
         bool short_of_memory);

  // Of all the job's homes together. `admit` allows for more, in case legs and disks fall behind.
  static std::size_t usual_memory_bytes(const job::Job& job) {
    return 3 * Leg::memory_bytes(job, 0) * job.shards_at_once();
  }

  // If the shard is here already the order is ignored, unless it names a leg that the shard has left behind.
  // That leg has been lost, so the shard goes back to it.
  void trace(TraceOrder order);
  void abandon(std::uint32_t shard);
  // Begins waiting shards within `memory_bytes`, or one if there is none. Call it before `next_seeding`.
  void admit(std::size_t memory_bytes);
  // A shard whose particles the physics must seed, and the answer.
  std::optional<Seeding> next_seeding();
  void take_seeded(std::uint32_t shard, Bytes particles);
  // A complete leg. Run it, and give it back.
  std::optional<Sealing> next_sealing();
  void take_sealed(Sealing sealing);

  // Any number of whole bundles, or of particles. Those of shards that are not at home are ignored.
  void take_records(ByteView bundles);
  void take_arrivals(ByteView particles);
  // `quiet` is how long a result may take to come home.
  void hear(const job::Pulse& pulse, platform::Duration quiet);
  // A node has failed, and may have taken some of the member's particles or results with it.
  void doubt(std::uint32_t member);
  // Whether starting the member's legs again would waste little, by some home's account.
  bool has_short_legs(std::uint32_t member, platform::Duration quiet) const;
  // Starts every leg that the member's homes are owed again, at once.
  void roll_back(std::uint32_t member);

  // Particles that are to be stepped, for the caller to take away.
  Bytes& released() { return released_; }

  std::vector<std::uint32_t> shards() const;
  const std::optional<Error>& failure() const { return failure_; }
  std::uint64_t audit_steps() const { return audit_steps_; }

 private:
  struct Shard {
    TraceOrder order;
    std::unique_ptr<Home> home;
    // Answers that come after the shard has gone find this expired.
    std::shared_ptr<bool> admitted;
    std::set<std::uint32_t> stored_legs;
    std::size_t unstored_bytes = 0;

    bool has_passed(std::uint32_t leg) const { return leg < order.first_leg || stored_legs.contains(leg); }
  };

  std::size_t memory_bytes_of(std::uint32_t shard) const;
  void begin(Shard& shard, store::Checkpoint checkpoint);
  Home* home_of(Trajectory trajectory);
  Home* home_of_shard(std::uint32_t shard);
  void note(const Result<>& result);

  platform::Platform platform_;
  store::Keeper& keeper_;
  JobId id_;
  const job::Job& job_;
  NodeId self_;
  std::size_t open_legs_;
  std::map<std::uint32_t, Shard> shards_;
  // Spares most results a search of `shards_`.
  struct RecentHome {
    std::uint32_t shard = 0;
    Home* home = nullptr;
  };
  std::array<RecentHome, 256> recent_homes_{};
  struct RecentMember {
    Trajectory first = 0;
    std::uint32_t first_shard = 0;
  } recent_member_;
  std::deque<std::uint32_t> waiting_, unseeded_;
  std::set<std::uint32_t> closable_;  // shards that may have a complete leg
  std::size_t memory_bytes_ = 0, unstored_bytes_ = 0, sealing_bytes_ = 0;
  bool in_waves_ = false;
  Bytes released_;
  std::optional<Error> failure_;
  std::uint64_t audit_steps_ = 0;
};

}  // namespace tidewright::ledger
