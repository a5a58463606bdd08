// One job's homes on one node. Shards begin in the order given, as far as memory allows.
//
// The event loop only hands things on. Tasks sort results by shard, post them to their homes, and seal the
// legs that are complete. A task shares nothing that changes, so any number may run at once.
#pragma once

#include <map>
#include <set>

#include "job/activity.hpp"
#include "ledger/order.hpp"
#include "ledger/posting.hpp"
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
    std::uint32_t leg = 0;
    std::unique_ptr<Leg> closed;  // until it has run
    store::Tally tally;           // at the start of the leg, and then at its end
    Result<SharedBytes> chunk;
    Marks opening = 0;  // if the job has grids

    void run() {  // on any thread
      chunk = closed->seal(tally);
      opening = closed->opening();
      closed.reset();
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
  // What the homes hold, and the results that wait for them.
  std::size_t held_bytes() const { return held_bytes_ + waiting_bytes(); }
  // A shard whose particles the physics must seed. Give it back, with them or to be tried again.
  std::optional<Seeding> next_seeding();
  void take_seeded(Seeding seeding);
  void put_back(Seeding seeding);
  // Run each of these, and give it back. Results wait a little for company, unless the node `is_idle`.
  std::optional<Sorting> next_sorting(bool is_idle);
  void take_sorted(Sorting sorting);
  std::optional<Posting> next_posting(bool is_idle);
  void take_posted(Posting& posting);  // its released particles are the caller's
  std::optional<Sealing> next_sealing();
  void take_sealed(Sealing sealing);

  // Items that are malformed, or of shards that are not at home, are ignored.
  void take(Bundle bundle);
  // Likewise, from another node. It is dropped if far too much waits, and then the homes make up for it.
  void receive(const BundleHead& head, ByteView items);
  // So much waits that the caller should step nothing, and run these tasks itself before it takes in more.
  bool is_swamped() const;
  // Every home will look for lost particles, once it has all the results that have come so far.
  // Nothing is done while the caller `holds_released` particles from before, and that bounds those.
  void chase(Survey survey, bool holds_released);

  // The homes that have begun take part in this roll call, if their member is called. Those that begin later
  // release all that they need.
  void begin_roll(std::uint32_t number, const std::function<bool(std::uint32_t member)>& is_called);
  // They will release what it has not found, once they have all the results that have come so far.
  void close_roll();
  bool is_closing_roll() const;

  std::vector<std::uint32_t> shards() const;
  bool has_particles_out(std::uint32_t shard) const;
  bool has_shards() const { return !shards_.empty(); }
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
    Bytes seeded;                  // until its first posting
    bool is_seeded = false;
    // Answers that come after the shard has gone find this expired.
    std::shared_ptr<bool> admitted;

    std::unique_ptr<Home> home;  // null before its first posting, and while it is away with one
    bool is_away = false, has_begun = false;
    std::optional<std::uint32_t> oldest_leg;  // these two are the home's, as it was last here
    std::size_t held_bytes = 0;
    Mail mail;
    std::shared_ptr<const Survey> survey;  // that it has yet to act on,
    std::uint64_t survey_batch = 0;        // once this batch is sorted
    std::uint32_t roll = 0;
    std::optional<std::uint64_t> roll_batch;  // after which it is to close that roll call

    std::optional<store::Tally> tally;  // away with a leg that is being sealed
    std::set<std::uint32_t> stored_legs;
    std::size_t unstored_legs = 0, unstored_bytes = 0;

    bool has_passed(std::uint32_t leg) const { return leg < order.first_leg || stored_legs.contains(leg); }
  };

  std::size_t waiting_bytes() const { return inbox_.bytes() + mail_bytes_; }
  std::size_t waiting_bytes_wanted() const;
  Posting::Part lend(Shard& shard, bool with_survey, bool closes_roll);
  void look_at_home(Shard& shard);
  void note_closable(const Shard& shard);

  platform::Platform platform_;
  store::Keeper& keeper_;
  JobId id_;
  const job::Job& job_;
  NodeId self_;
  std::map<std::uint32_t, Shard> shards_;
  std::deque<std::uint32_t> waiting_, unseeded_;
  // Complete legs, and their shards. The oldest is sealed first, since it holds the particles back.
  std::set<std::pair<std::uint32_t, std::uint32_t>> closable_;
  std::size_t trajectories_ = 0;  // of the admitted shards
  std::uint32_t open_legs_;       // that each of them has room for
  std::size_t unstored_bytes_ = 0, sealing_bytes_ = 0;
  std::size_t held_bytes_ = 0, memory_bytes_ = 0;
  platform::Instant wary_until_{};
  bool warned_of_room_ = false;
  Inbox inbox_{job_};
  std::set<std::uint32_t> postable_;  // shards that may have something for a posting
  platform::Instant looked_in_vain_at_ = platform::Instant::min();  // through those
  std::size_t mail_bytes_ = 0;  // the shards', and what is away with postings
  std::optional<Error> failure_;
};

}  // namespace tidewright::ledger
