// Reads a range of trajectories straight from the nodes that hold them, several batches at a time and
// in bounded memory. It never blocks: whoever drives it runs the event loop, and asks the coordinator
// for what it wants to know. client/results.hpp does that for a real client.
#pragma once

#include <deque>

#include "client/inquiry.hpp"
#include "client/store_channel.hpp"
#include "control/status.hpp"

namespace tidewright::client {

class Reader : private StoreChannel {
 public:
  enum class Extent {
    whole,      // every leg, or an error; it waits while lost chunks are made again
    prefixes,   // each shard's legs up to the first that cannot be had
    surviving,  // the same of a job that was done, and a shard that is whole is proven as a whole one is
  };
  struct Shards {
    std::uint32_t first = 0, end = 0;
  };

  // The job must outlive it, and the range must lie within the job. A leg is taken only if the next was begun
  // from it, and the last only if it ends as `confirmed` says, if that is given. That must outlive it too.
  // A whole read may leave out the legs before `first_leg`.
  Reader(platform::Clock& clock, platform::Network& network, JobId id, const job::Job& job,
         job::TrajectoryRange range, Extent extent, const store::Outcomes* confirmed = nullptr,
         std::uint32_t first_leg = 0);
  // One slice of some legs of a sum shard; or none, to learn the legs' outcomes.
  struct Piece {
    std::uint32_t shard = 0;
    std::optional<std::uint32_t> slice;
    std::uint32_t first_leg = 0, end_leg = 0;
    std::optional<std::uint64_t> outcome;  // that the last of them must have
  };
  // Reads these instead of trajectories, and whole. They are in the order of their shards.
  Reader(platform::Clock& clock, platform::Network& network, JobId id, const job::Job& job,
         std::vector<Piece> pieces);
  // Has the holders answer this instead. It must outlive the reader.
  Reader(platform::Clock& clock, platform::Network& network, JobId id, const job::Job& job,
         const Inquiry& inquiry, Extent extent, const store::Outcomes* confirmed = nullptr);

  // Shards that it would like to have located, for the first time or afresh.
  std::optional<Shards> wanted() const;
  void locate(Shards shards, const control::Locations& locations);

  bool finished() const { return batches_.empty() && next_ == range_.end; }
  bool ready() const;
  // It has waited in vain for as long as it will, so take() would fail.
  bool has_given_up() const { return ready() && !batches_.front().complete() && !batches_.front().error; }
  // Some leg is nowhere to be had just now.
  // Whether a prefix may end only at a leg that no copy is said to have. It may anywhere, at first.
  void set_insistent(bool insists);
  bool has_lost_a_leg() const { return lost_; }
  // The earliest at which a prefix was ended, though a copy was said to have it.
  std::uint32_t first_leg_given_up() const { return first_leg_given_up_; }
  // From now on its extent is `surviving`.
  void settle_for_what_survives();
  // When ready: the next trajectories, valid until the next call. After an error it is of no more use.
  Result<std::span<const job::Track>> take();
  // Instead, for pieces: the legs of the next one.
  Result<std::vector<store::Slices::Leg>> take_piece();
  // Instead, for an inquiry: what the holders found for its next trajectories.
  Result<Answers> take_answers();

 private:
  static constexpr std::size_t window_bytes_max = 32 * MiB;
  static constexpr std::uint32_t suspect_ticks = 3;  // of silence, before another holder is asked too
  static constexpr std::uint32_t repeat_ticks = 40;  // before a holder is asked the same thing again

  struct Leg {
    std::optional<store::Slices::Leg> slices;
    std::vector<NodeId> denied_by;
    NodeId from = no_node;
    bool is_sifted = false;  // its bytes are encoded parts of tracks
  };
  // The same slices of every leg of one shard.
  struct Batch {
    std::uint64_t number = 0;
    std::uint32_t shard = 0, first_slice = 0, end_slice = 0;
    job::TrajectoryRange range;  // of the slices, which may reach beyond what was asked for
    std::vector<Leg> legs;
    std::uint32_t first_leg = 0;           // that is wanted
    std::optional<std::uint64_t> outcome;  // that the last leg must have
    std::uint32_t proven = 0;              // how many legs, from the last one back, are known to lead to it
    bool refuted = false;                  // some holder gave a leg that does not

    // For an inquiry. Each answer lies in the first of the legs that it covers.
    job::TrajectoryRange places;
    std::vector<std::uint8_t> chosen;
    std::uint32_t answered = 0, furthest = 0;  // legs: now, and the most ever
    std::uint32_t joined = 0;                  // of those answered, how many are of the first one's run
    Bytes carried;
    std::optional<Error> error;

    void want(std::uint32_t first, std::uint32_t end);  // of the legs
    std::uint32_t first_missing() const;
    bool complete() const { return first_missing() == legs.size(); }
  };
  struct Call {
    std::uint64_t batch = 0;
    NodeId node = no_node;
    std::uint32_t first_leg = 0, end_leg = 0;
    std::uint32_t made_in_tick = 0;
    std::uint32_t ticks = 0;     // that count against it
    std::uint64_t checksum = 0;  // of a query
  };
  struct Holder {
    std::string address;
    platform::Peer peer = 0;
    std::uint32_t silent_ticks = 0;
    bool resting = false;  // it said that it was busy, and is left until the next tick
    std::uint32_t queries = 0, queries_max = 1;
  };
  using Copy = control::Locations::Copy;

  void on_message(platform::Peer from, store::Message message) override;
  void on_broken(platform::Peer peer) override;
  void accept(Batch& batch, const Call& call, store::Slices slices);
  void accept(Batch& batch, const Call& call, store::Found found);
  bool sift(const Batch& batch, store::Slices::Leg& slice) const;
  static void prove(Batch& batch);
  bool intact(const Batch& batch, const store::Slices::Leg& slices) const;

  std::uint32_t shard_at(std::uint64_t place) const {
    if (inquiry_ != nullptr) return job_.shard_of(inquiry_->trajectories.run_at(place).first);
    return pieces_.empty() ? job_.shard_of(place) : pieces_[place].shard;
  }
  Result<Batch> take_batch();
  void open_batches();
  void open_piece(Batch batch);
  void open_query(Batch batch);
  void advance_all();
  void advance(Batch& batch);
  void advance_queries();
  void ask(const Batch& batch, const Copy& copy);
  static std::uint32_t queries_at_once(const membership::Member& member);
  void do_without(Batch& batch, std::uint32_t leg);
  const Copy* choose(const Batch& batch, std::uint32_t leg) const;
  bool hopeless(const Batch& batch, std::uint32_t leg) const;
  Error failure_of(const Batch& batch) const;
  std::span<const Copy> copies_of(std::uint32_t shard) const;
  // Where holders or their disks are slow, asking again would only lengthen their queues.
  std::uint32_t patiently(std::uint32_t ticks) const { return ticks + 2 * answer_ticks_; }
  void tick();

  platform::Clock& clock_;
  const JobId id_;
  const job::Job& job_;
  job::TrajectoryRange range_;  // or the places of the pieces, or of an inquiry's trajectories
  std::vector<Piece> pieces_;
  const Inquiry* inquiry_ = nullptr;
  std::size_t batch_trajectories_ = 0;  // of an inquiry, at most
  Extent extent_;
  const store::Outcomes* confirmed_;
  const std::uint32_t first_leg_;
  const store::SliceFormat format_;
  std::uint32_t batch_slices_ = 1;
  std::size_t batches_max_ = 1;
  // If one slice of every leg is too much to hold, a batch keeps only the records of this many trajectories.
  // The next batch may then fetch the same slices again.
  std::uint64_t sifted_trajectories_ = 0;

  Shards located_;
  platform::Instant located_at_;
  std::vector<Copy> copies_;
  std::map<NodeId, Holder> holders_;
  std::deque<Batch> batches_;
  std::uint64_t batches_opened_ = 0;
  Trajectory next_;  // the first that is in no batch yet
  std::map<std::uint64_t, Call> calls_;
  std::vector<job::Track> tracks_;

  std::unique_ptr<platform::Alarm> alarm_;
  std::uint32_t answer_ticks_ = 0;  // the longest that an answer has lately taken
  std::uint32_t ticks_ = 0, ticks_since_located_ = 0, ticks_since_progress_ = 0;
  std::uint32_t first_leg_given_up_ = UINT32_MAX;
  bool insists_ = false;
  bool lost_ = false;  // some leg is not where it was said to be
};

}  // namespace tidewright::client
