// The home of one shard. It releases its particles once, takes in their results as they carry on from leg to
// leg, and closes each leg that is complete.
//
// There is one way to redo lost work. A particle's records tell which stretch of a leg it has reached. If no
// node has a particle in that stretch, the home releases it again, from its last checkpoint. Such a copy
// returns after that leg, and goes on only if the first has not been heard of.
#pragma once

#include <deque>

#include "job/occupancy.hpp"
#include "ledger/leg.hpp"
#include "platform/clock.hpp"

namespace tidewright::ledger {

class Home {
 public:
  // Closed and not yet stored. Beyond this the shard waits for the disks.
  static constexpr std::size_t unstored_legs_max = 4;

  // A complete leg, taken from its home so that any thread can seal it.
  struct Closed {
    Leg leg;
    store::Tally tally;  // at its start, and once it is sealed at its end
  };

  // Traces legs [first.leg, end_leg). `seeds` are all the shard's particles, and `checkpoint` is that of the
  // leg before, or empty. Particles to be stepped are appended to `released`, which holds at most a few
  // copies of each. The job and `released` must outlive the home.
  Home(const job::Job& job, store::ChunkKey first, std::uint32_t end_leg, NodeId self, Bytes seeds,
       const store::Checkpoint& checkpoint, Bytes& released, platform::Instant now);

  // The oldest leg that is not closed, unless all are.
  std::optional<std::uint32_t> oldest_leg() const;
  std::size_t held_bytes() const;  // at most
  // The account that takes a leg's results. Null if the leg is closed, or is not yet open and is `ahead_max`
  // beyond the oldest.
  Leg* open(std::uint32_t leg, std::uint32_t ahead_max, platform::Instant now);
  // Some particle has just told of this step, so it is there whatever the last survey found.
  void note_sign(Step step);
  void note_odd_sign(Step step);  // between multiples of record_every
  // Particle `i` has returned from `leg`, and is the first of its copies to get to the end of it.
  void note_returned(std::uint32_t leg, std::size_t i, platform::Instant now);

  // A leg is closed, then sealed, then stored. The next can be closed once it is sealed.
  bool can_close() const {
    return !legs_.empty() && !legs_.front().leg.is_owed_anything() && tally_ && unstored_ < unstored_legs_max;
  }
  Closed close(platform::Instant now);
  void note_sealed(const store::Tally& tally) { tally_ = tally; }
  void note_stored() { --unstored_; }
  bool finished() const { return legs_.empty() && unstored_ == 0; }

  // Called once for each survey of the cluster. `quiet` is how long a result may wait at a gateway.
  // `still` is how long nothing has moved anywhere, while the oldest leg was free to.
  // Returns the number of particles released again.
  std::size_t chase(const job::Occupancy& occupancy, platform::Duration quiet, platform::Duration still,
                    platform::Instant now);

  // Releases a second copy of one particle, to be stepped here, so that physics which depends on
  // the process it runs in is caught.
  void audit();

 private:
  // The steps of a leg between two records, or more of them if records are many.
  struct Stretch {
    platform::Instant last_sign;
    std::uint32_t deserted_surveys = 0;  // in a row, and since that sign
    bool is_deserted = false;            // for long enough
    bool has_sign = true;                // since the last survey
  };
  struct OpenLeg {
    Leg leg;
    platform::Instant last_news;
    std::vector<Stretch> stretches;
    std::vector<bool> copied;  // by particle; empty until one is released again
    std::uint32_t attempts = 0, silences = 0;
  };

  std::size_t stretch_of(std::uint32_t leg, Step step) const;
  bool review_stretches(OpenLeg& open, const job::Occupancy& occupancy, platform::Duration quiet,
                        platform::Instant now) const;
  std::size_t release_lost(OpenLeg& open, const job::Occupancy& occupancy, bool all, platform::Instant now);

  void open_next(std::shared_ptr<const Arrivals> before, platform::Instant now);
  void release(const Leg& leg, std::size_t i, std::uint8_t flags);
  void release_seed(std::size_t i, std::uint8_t flags);
  void mark_released(std::uint8_t flags);

  const job::Job& job_;
  store::ChunkKey next_;  // the first leg that is not yet open
  std::uint32_t end_leg_;
  NodeId self_;
  Step stretch_steps_;
  job::TrajectoryRange range_;
  std::size_t leg_bytes_;              // for each trajectory
  std::optional<store::Tally> tally_;  // away with a leg that is being sealed
  Bytes& released_;
  Bytes seeds_;  // until the last leg with a release is closed
  Leg::Releases releases_;
  std::map<std::uint32_t, std::size_t> released_in_;  // by leg
  std::deque<OpenLeg> legs_;
  std::optional<Step> last_sign_;  // since the last survey; most repeat it
  std::size_t unstored_ = 0;
  platform::Instant last_closed_;
  bool audited_ = false;
  bool keeps_losing_ = false;  // so particles are stepped here, until a leg needs no second try
};

}  // namespace tidewright::ledger
