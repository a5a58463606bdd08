// The home of one shard. It lets each particle out for one leg at a time, takes in the results,
// and closes each leg that is complete. A particle that is back starts its next leg at once, so
// nobody waits for the slowest until it is several legs behind.
#pragma once

#include <deque>

#include "ledger/leg.hpp"
#include "ledger/records.hpp"
#include "platform/clock.hpp"

namespace tidewright::ledger {

class Home {
 public:
  static constexpr std::size_t open_legs_max = 3;
  // Closed and not yet stored. Beyond this the shard waits for the disks.
  static constexpr std::size_t unstored_legs_max = 4;

  // A complete leg, taken from its home so that any thread can seal it.
  struct Closed {
    Leg leg;
    store::Tally tally;  // at its start, and once it is sealed at its end
  };

  // Traces legs [first.leg, end_leg). Particles to be stepped are appended to `released`, which
  // holds at most a few copies of each. The job and `released` must outlive the home.
  Home(const job::Job& job, store::ChunkKey first, std::uint32_t end_leg, NodeId self,
       store::Checkpoint checkpoint, Bytes& released, platform::Instant now,
       std::size_t open_legs = open_legs_max);

  void expect_arrival(const job::ParticleHeader& particle);  // only warms the processor's cache
  // Both fail if the result differs from an earlier copy.
  Result<> take_bundle(const BundleHead& head, ByteView records, platform::Instant now);
  Result<> take_arrival(ByteView particle, platform::Instant now);

  // A leg is closed, then sealed, then stored. The next can be closed once it is sealed.
  bool can_close() const {
    return !legs_.empty() && legs_.front().leg.complete() && tally_ && unstored_ < unstored_legs_max;
  }
  Closed close(platform::Instant now);
  void note_sealed(const store::Tally& tally) { tally_ = tally; }
  void note_stored() { --unstored_; }
  bool finished() const { return legs_.empty() && unstored_ == 0; }

  // Starts again whatever is owed for legs that seem lost. `frontier` is the oldest step at which
  // any node says it has work for this member. `quiet` is how long a result may take to come home.
  // Returns the number of particles released.
  std::size_t chase(std::optional<Step> frontier, platform::Duration quiet, platform::Instant now);

  // A node has failed, so any leg that is owed now may be lost.
  void doubt();
  // Adds to what the home may spend, and starts all doubtful legs again once that would pay for them.
  // The wait is short if few are left or the cluster is idle. Returns the number of particles released.
  std::size_t spend(double spare_steps, platform::Instant now);
  // Releases every particle that is owed, at once.
  void start_again(platform::Instant now);
  // Its legs take little time, and it closed one lately. So failures that keep coming cannot keep it going
  // back.
  bool has_short_legs(platform::Duration quiet, platform::Instant now) const;

  // Releases a second copy of one particle, to be stepped here, so that physics which depends on
  // the process it runs in is caught.
  void audit();

 private:
  struct OpenLeg {
    Leg leg;
    platform::Instant last_news;
    std::optional<platform::Instant> deserted_since;
    std::uint32_t attempts = 0;
    std::vector<std::uint32_t> doubtful;  // particles; some may have settled since
    bool exposed = false;                 // to a failure, and not yet looked at a second time
  };

  OpenLeg* find(std::uint32_t leg);
  OpenLeg* leg_of_result(Step step, std::uint8_t flags);
  void open_leg(SharedBytes starts, platform::Instant now);
  void move_on(std::size_t i, ByteView particle, std::uint32_t leg, platform::Instant now);
  std::vector<std::uint32_t> owed_in(const Leg& leg) const;
  void doubt_the_last_few(OpenLeg& open, platform::Duration quiet, platform::Instant now);
  void release(ByteView particle, std::uint8_t flags);

  const job::Job& job_;
  store::ChunkKey next_;  // the first leg that is not yet open
  std::uint32_t end_leg_;
  NodeId self_;
  job::TrajectoryRange range_;
  std::optional<store::Tally> tally_;  // away with a leg that is being sealed
  Bytes& released_;
  std::deque<OpenLeg> legs_;
  std::size_t closed_ = 0, unstored_ = 0;
  platform::Instant began_, last_closed_;
  platform::Duration leg_took_{};
  bool keeps_losing_ = false;  // so late legs are stepped here at once, until one needs no second try
  double spare_steps_ = 0;     // saved while some leg is doubtful
};

}  // namespace tidewright::ledger
