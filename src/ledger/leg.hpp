// The account of one shard's leg: which of its results are in, and which are still owed.
// Results may come in any order and any number of times, even before those of the leg before.
#pragma once

#include "base/arithmetic.hpp"
#include "ledger/results.hpp"
#include "ledger/roster.hpp"
#include "ledger/sum_message.hpp"
#include "store/chunk.hpp"

namespace tidewright::ledger {

// The error for a particle that gave two different results.
Error differing_results(const job::Job& job, Trajectory trajectory, Step step);

// How each particle of a shard left a leg: at a checkpoint, or by ending. It takes no memory until one has.
class Arrivals {
 public:
  // Checkpoints are all at the step `end`.
  Arrivals(const ParticleSet& candidates, std::size_t checkpoint_bytes, Step end)
      : roster_(candidates), checkpoint_bytes_(checkpoint_bytes), end_(end) {}

  const Roster& roster() const { return roster_; }
  // The particle must have a place in the roster. `checkpoint` is empty if it has ended.
  void add(std::size_t i, Step step, job::Ending ending, ByteView checkpoint);

  bool has(std::size_t i) const { return count_ > 0 && endings_[i] != none; }
  bool is_alive(std::size_t i) const { return count_ > 0 && endings_[i] == job::Ending::not_yet; }
  // The first particle from `i` on that it has, or else the number of particles.
  std::size_t first_from(std::size_t i) const;
  Step step(std::size_t i) const { return is_alive(i) ? end_ : steps_[roster_.place_of(i)]; }
  job::Ending ending(std::size_t i) const { return endings_[i]; }
  ByteView checkpoint(std::size_t i) const {
    return {&checkpoints_[roster_.place_of(i) * checkpoint_bytes_], checkpoint_bytes_};
  }
  [[gnu::always_inline]] void prefetch(std::size_t i) const {
    if (count_ > 0) __builtin_prefetch(&endings_[i], 1);
    if (roster_.is_sparse()) return;
    if (count_ > alive_) __builtin_prefetch(&steps_[i], 1);
    if (!checkpoints_ || 2 * alive_ < count_) return;
    __builtin_prefetch(&checkpoints_[i * checkpoint_bytes_], 1);
    __builtin_prefetch(&checkpoints_[(i + 1) * checkpoint_bytes_ - 1], 1);
  }
  // Writes the particle's travelling form over zeros. One that has ended has no position or State.
  void write_particle(std::size_t i, Trajectory trajectory, std::byte* to) const;

  std::size_t count() const { return count_; }
  std::size_t alive() const { return alive_; }

 private:
  static constexpr auto none = job::Ending{0xff};

  Roster roster_;
  std::size_t checkpoint_bytes_, count_ = 0, alive_ = 0;
  Step end_;
  std::vector<job::Ending> endings_;          // by particle
  std::unique_ptr<Step[]> steps_;             // by place, of those that have ended
  std::unique_ptr<std::byte[]> checkpoints_;  // by place
};

// When a shard's particles are released.
struct Releases {
  std::vector<Step> steps;  // by particle
  Step last = 0;
};

class Leg {
 public:
  // `released` of the shard's particles begin in this leg. `before` may still be filling. All that take
  // part are among the `candidates`, so a result of any other particle differs.
  Leg(const job::Job& job, store::ChunkKey key, std::shared_ptr<const Releases> releases,
      std::size_t released, std::shared_ptr<const Arrivals> before, const ParticleSet& candidates);

  std::uint32_t number() const { return key_.leg; }
  const Arrivals& before() const { return *before_; }
  std::shared_ptr<const Arrivals> arrivals() const { return arrivals_; }

  // The first copy of a result wins. A second one must have the same bytes.
  enum class Verdict { fresh, repeated, differs };
  // Takes items that have an id, which counts from `first_id`, a step and the values. Stops at one that
  // differs, and returns its particle. Adds the steps to `reached`, each once, rounded up to multiples of
  // record_every.
  std::optional<std::size_t> take_records(ParticleId first_id, ByteView items, std::vector<Step>& reached);
  // Results come in no order, so each would wait for memory unless it were announced this many earlier.
  static constexpr std::size_t prefetched_items = 64;
  [[gnu::always_inline]] void prefetch_arrival(std::size_t i) const {
    arrivals_->prefetch(i);
    if (releases_->last > begin_) __builtin_prefetch(&releases_->steps[i]);
  }
  Verdict take_arrival(std::size_t i, Step step, job::Ending ending, ByteView checkpoint);

  bool is_released_here(std::size_t i) const {
    return released_ > 0 &&
           (releases_->last == 0 || (releases_->steps[i] >= begin_ && releases_->steps[i] <= last_release_));
  }
  // It is known to take part, and some result of it has not come.
  bool is_owed(std::size_t i) const { return owed_from(i).has_value(); }
  // If so: the step from which the first of those results is reached.
  std::optional<Step> owed_from(std::size_t i) const;
  // And the first step at which it is too late: a particle that is there has made that result already.
  std::optional<Step> owed_before(std::size_t i) const;
  // Of particles 64 * word and on, a bit for each that might be owed from a step in [first, last].
  std::uint64_t may_be_owed_from(std::size_t word, Step first, Step last) const;
  bool has_heard_of(std::size_t i) const;
  bool has_results() const {
    return records_ > 0 || arrivals_->count() > 0;
  }  // until then it takes no memory
  bool is_owed_anything() const {
    return arrivals_->count() < released_ + before_->alive() || records_ < records_due_;
  }

  // For a leg that is owed nothing, once the one before is sealed. Brings `tally` from the start of the leg
  // to its end. Fails if the results do not fit each other, which only physics that differs between runs can
  // cause. It only reads what it shares with other legs, so any thread may call it.
  Result<SharedBytes> seal(store::Tally& tally) const;
  Marks opening() const;  // likewise; 0 unless the job has grids

 private:
  // A row holds each particle's record at one multiple of record_every. A release between multiples takes
  // the row before, and an ending the row after, which that particle has no other use for.
  // Rows that one visit fills form a band, in which each particle's records lie together.
  struct Row {
    std::unique_ptr<std::byte[]> band;  // in its first row
    std::byte* values = nullptr;        // at the first place of the roster
    std::size_t stride = 0;             // from one place to the next
    std::vector<std::uint64_t> filled;  // a bit for each particle
    bool is_reached = false;            // by the records that are being taken

    bool has(std::size_t i) const { return values && (filled[i / 64] >> i % 64 & 1) != 0; }
  };

  bool takes_part(std::size_t i) const { return before_->is_alive(i) || is_released_here(i); }
  Step first_step(std::size_t i) const {
    return releases_->last <= begin_ ? begin_ : std::max(releases_->steps[i], begin_);
  }
  std::uint64_t filled_word(std::size_t word, std::size_t row) const {
    return row < rows_.size() && rows_[row].values ? rows_[row].filled[word] : 0;
  }
  bool is_filled(std::size_t i, std::size_t row) const { return rows_[row].has(i); }
  void allocate(std::size_t row);
  // Copies the particle's records from these rows, end to end. False if one is missing.
  bool gather(std::size_t i, std::span<const Row> rows, std::byte* to, auto record_bytes) const;
  // The records that the particle's arrival implies depend on these alone, and are mostly its neighbour's.
  struct Course {
    Step first = 0, last = 0;
    bool is_released_here = false, is_alive = false;

    bool operator==(const Course&) const = default;
  };
  Course course_of(std::size_t i) const {
    return {first_step(i), arrivals_->step(i), is_released_here(i), arrivals_->is_alive(i)};
  }
  // They lie in these rows, from the first to before the second.
  std::pair<std::size_t, std::size_t> rows_due(Course course) const;
  Step step_in(std::size_t row, Course course) const;
  // Calls visit(step, row) for each of them.
  void for_each_record_due(Course course, auto&& visit) const;

  const job::Job* job_;
  store::ChunkKey key_;
  std::size_t record_bytes_;
  Step begin_, end_, last_release_, every_, first_row_;
  Divisor by_every_;
  std::shared_ptr<const Releases> releases_;
  std::size_t released_;
  std::shared_ptr<const Arrivals> before_;
  std::shared_ptr<Arrivals> arrivals_;
  std::vector<Row> rows_;
  std::uint64_t records_ = 0, records_due_ = 0;  // the latter for those that have arrived
};

}  // namespace tidewright::ledger
