// The home of one shard. It releases its particles once, takes in their results as they carry on from leg to
// leg, and closes each leg that is complete.
//
// Lost work is redone by releasing a particle again, from its last checkpoint. Such a copy returns after that
// leg, and goes on only if no other does. After a fault, a roll call tells the home which are lost. Behind
// that stands a slower rule that needs no news of the fault: a particle's records tell which stretch of a leg
// it has reached, and it is lost if no node has a particle in that stretch.
//
// Whatever costs time for each particle is done by a task, which has the home to itself meanwhile.
#pragma once

#include <deque>

#include "job/activity.hpp"
#include "job/occupancy.hpp"
#include "ledger/leg.hpp"
#include "ledger/presence.hpp"
#include "platform/clock.hpp"

namespace tidewright::ledger {

// What a survey of the cluster found.
struct Survey {
  job::Occupancy occupancy;
  platform::Duration quiet{};  // how long a result may wait at a gateway
  platform::Duration still{};  // how long nothing has moved anywhere
  job::LegLimits limits;       // `still` counts only for legs within these
  platform::Instant heard_at{};
};

class Home {
 public:
  // Traces legs [first.leg, end_leg). `seeds` are all the shard's particles, and `survivors` those of the
  // checkpoint of the leg before, if any. The job must outlive the home.
  Home(const job::Job& job, store::ChunkKey first, std::uint32_t end_leg, NodeId self, Bytes seeds,
       ByteView survivors, platform::Instant now);

  // The oldest leg that is not closed, unless all are.
  std::optional<std::uint32_t> oldest_leg() const;
  std::size_t held_bytes() const;  // at most
  // Takes a bundle of this shard's results. It is ignored if its leg is closed, or is not yet open and is
  // `ahead_max` beyond the oldest. Fails if a result differs from another copy of it.
  Result<> take(const Bundle& bundle, std::uint32_t ahead_max, platform::Instant now);
  // Particles that are to be stepped, for the caller to take away.
  Bytes& released() { return released_; }

  bool can_close() const { return !legs_.empty() && !legs_.front().leg.is_owed_anything(); }
  // Gives up the oldest leg, so that it can be sealed while the next ones fill.
  Leg close(platform::Instant now);

  // Call it only once the home has taken every result that reached its node before the survey did.
  // Returns the number of particles released again.
  std::size_t chase(const Survey& survey, platform::Instant now);

  // From now on it takes that roll call's answers, and counts those that it releases as present.
  void begin_roll(std::uint32_t number);
  // Call it once it has taken all the answers, and the results that were made before them. Returns as
  // `chase`.
  std::size_t close_roll(platform::Instant now);

  // Releases a second copy of one particle, to be stepped here, so that physics which depends on
  // the process it runs in is caught.
  void audit();

 private:
  struct Absence {
    std::uint32_t surveys = 0;  // in a row, and since the last sign
    bool is_sure = false;

    bool review(bool is_occupied, bool is_quiet);  // returns whether it has just become sure
  };
  // The steps of a leg between two records, or more of them if records are many.
  struct Stretch {
    platform::Instant last_sign;
    // Other homes' copies must not hide a loss, or homes would find theirs one after another.
    Absence of_all, of_originals;
    bool has_sign = true;  // since the last survey
  };
  struct OpenLeg {
    Leg leg;
    platform::Instant last_news;
    std::vector<Stretch> stretches;
    std::vector<std::uint8_t> copied;  // how often, by particle; empty until one is released again
    std::uint32_t attempts = 0, silences = 0;
  };

  bool fills_a_hole() const { return end_leg_ < job_.legs(); }
  Leg* open(std::uint32_t leg, std::uint32_t ahead_max, platform::Instant now);
  // Some particle has just told of this step, so it is there whatever the last survey found.
  void note_sign(Step step);
  // Particle `i` has returned from `leg`, and is the first of its copies to get to the end of it.
  void note_returned(std::uint32_t leg, std::size_t i, platform::Instant now);
  void take_answers(const Bundle& bundle);
  Result<> take_each(const Bundle& bundle, const Leg& leg, auto&& take_one);

  std::size_t stretch_of(std::uint32_t leg, Step step) const;
  job::Occupancy::Range steps_of(std::uint32_t leg, std::size_t stretch) const;
  bool review_stretches(OpenLeg& open, const Survey& survey, platform::Duration quiet,
                        platform::Instant now) const;
  std::vector<std::size_t> suspects_in(const OpenLeg& open, bool all) const;
  std::size_t release_lost(OpenLeg& open, const job::Occupancy& occupancy, bool all, platform::Instant now);

  bool release_if_missed(OpenLeg& open, std::size_t i);
  void release_copy(OpenLeg& open, std::size_t i);
  static void await_copies(OpenLeg& open, platform::Instant now);

  void open_after_checkpoints(platform::Instant now);
  void open_next(std::shared_ptr<const Arrivals> before, platform::Instant now);
  void release(const Leg& leg, std::size_t i, std::uint8_t flags);
  void release_seed(std::size_t i, std::uint8_t flags);
  void mark_released(std::size_t i, std::uint8_t flags);

  const job::Job& job_;
  store::ChunkKey next_;  // the first leg that is not yet open
  std::uint32_t end_leg_;
  NodeId self_;
  Step stretch_steps_;
  job::TrajectoryRange range_;
  ParticleId first_id_;
  std::size_t leg_bytes_;  // for each trajectory
  Bytes released_;
  Bytes seeds_;  // until the last leg with a release is closed
  std::shared_ptr<const Releases> releases_;
  std::map<std::uint32_t, std::vector<std::uint32_t>> released_in_;  // by leg, until that is open
  std::uint32_t last_release_leg_ = 0;
  ParticleSet afoot_;  // those that begin in or before an open leg, and are not known to have ended
  std::deque<OpenLeg> legs_;
  std::optional<Step> last_sign_;  // since the last survey; most repeat it
  platform::Instant last_closed_;
  std::uint32_t roll_ = 0;
  std::optional<Presence> presence_;  // by that roll call
  // Once it is closed: the first leg that was not open then. The presence is kept until copies have got
  // there.
  std::optional<std::uint32_t> called_until_;
  bool audited_ = false;
  bool keeps_losing_ = false;  // so particles are stepped here, until a leg needs no second try
};

}  // namespace tidewright::ledger
