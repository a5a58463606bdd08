// One job, as the coordinator sees it: what nodes report of it, what should be done next, and what
// clients are told. It decides that a job has ended; the JobBook then makes that true.
#pragma once

#include "control/coordinator/allotment.hpp"
#include "control/coordinator/blocker.hpp"
#include "control/coordinator/copies.hpp"
#include "control/coordinator/crashes.hpp"
#include "control/coordinator/division.hpp"
#include "control/coordinator/forecast.hpp"
#include "control/coordinator/headway.hpp"
#include "control/coordinator/job_book.hpp"
#include "control/coordinator/recounts.hpp"
#include "control/coordinator/rolls.hpp"
#include "control/coordinator/unfit.hpp"

namespace tidewright::control {

class Supervisor {
 public:
  // What the coordinator allows the job, for one pulse.
  struct Leave {
    bool may_trace = false;   // it is within the bound on jobs traced at once
    bool informed = false;    // the catalog has had time to fill, so what it lacks is really missing
    bool checking = false;    // some node is still checking its disk
    bool spare_time = false;  // no done job waits for a second copy
    bool may_move_homes = true;
    bool deed_is_safe = false;       // the deed has the job's end, and its copies
    bool ending_is_overdue = false;  // in the deeds
    bool lacks_seed_copies = false;  // which can be made
    std::string trouble;             // of the cluster, which pauses any job
    Duration repaired_at{};          // when a shard of some done job last got its second copy back
  };

  // `age` is how long ago the job was submitted.
  Supervisor(const JobRecord& record, Duration age, platform::Clock& clock, spdlog::logger& log);
  void set_record(const JobRecord& record);

  // The registry has lost something without which the job cannot be traced; or else `what` is empty.
  void set_loss(std::string what) { loss_ = std::move(what); }

  JobId id() const { return recorded_.id; }
  Catalog& catalog() { return catalog_; }
  const Catalog& catalog() const { return catalog_; }
  // `activity` is null if the node has not started the job.
  void report(NodeId node, const job::Activity* activity, const Error* store_trouble, const Census& census);
  void forget(NodeId node);
  void note_crash(job::Crash crash);

  // Refreshes the catalog. Returns whether a pulse should follow at once, to confirm the job's end or to
  // carry what nodes are waiting for.
  bool take_stock(const Census& census);
  // The final status to be recorded, if the job has ended.
  std::optional<JobStatus> ending(const Census& census) const;
  // The final status to be recorded, if it is cancelled or fails now.
  JobStatus stopped(JobState state, std::string reason) const;

  // Empty once the job has been done.
  const HighWaterMark& mark() const { return mark_; }
  // The registry has this mark. `stored_until` is never shown beyond the highest that it has.
  void note_durable(const HighWaterMark& mark);
  bool has_mark_risen() const { return has_mark_risen_; }  // above that
  // The registry may once have had a higher one, or none was kept.
  void raise_mark(std::uint32_t legs);  // to what a node's deed says
  void doubt_mark() { is_mark_in_doubt_ = true; }
  bool is_mark_in_doubt() const { return is_mark_in_doubt_ || was_restored_; }

  bool is_open() const { return recorded_.state == JobState::queued; }
  // When this coordinator last saw it open, or 0. A node that was last heard before that may have more of it.
  Duration open_at() const { return open_at_; }
  bool is_covered() const { return covered_at_.has_value(); }  // everything has its copies
  // For a done job: whether every leg has a copy, and together they have its digest; or have another.
  bool is_as_confirmed() const { return catalog_.shortfall()[0] == 0 && !differs_; }
  // The legs that were stored, and have no living copy.
  std::uint64_t legs_missing() const;
  const DiskSet& uncounted() const { return uncounted_; }  // as its record has it
  bool differs() const { return differs_; }
  // The catalog should be told the outcomes with which the job was done.
  bool needs_outcomes() const;
  // So should it if the job was done up to 0.11.0, whose records do not tell one run's sums from another's.
  bool has_unproven_sums() const;
  // It may be traced yet, or again.
  bool may_need_seeds() const;
  bool wants_tracing() const { return (is_open() && !backed_up_) || recomputing_; }
  // It wants that, and this version of the nodes can do it without crashing.
  bool can_be_traced() const;
  // It has something to step, or had a moment ago and is about to end.
  bool needs_nodes(const Census& census) const;
  Blocker blocker(const Census& census, const std::string& cluster_trouble) const;
  // Some living node has met a failure that it keeps for as long as the job is traced.
  bool was_given_up(const Census& census) const;
  // It gives up its turn, and stays paused for that reason until it moves in another.
  void set_aside(const Census& census, std::string reason);
  // Its next trial awaits a place, so nothing tells whether that reason still holds.
  void queue_for_trial() { set_aside_for_.clear(); }
  // When it was last set aside, unless it has since got further than ever.
  std::optional<Duration> set_aside_at() const { return set_aside_at_; }
  // Since it last took a step or stored a leg, or else since its turn began.
  Duration unadvanced_for(const Census& census) const { return census.now - advanced_at_; }
  bool is_traced() const { return traced_; }
  bool has_started(NodeId node) const { return nodes_.contains(node); }
  bool has_any_started() const { return !nodes_.empty(); }
  bool have_all_started(const membership::View& view);  // that are alive, and in its sector
  std::uint64_t place() const { return place_; }
  bool was_restored() const { return was_restored_; }
  const job::Job& outline() const { return outline_; }

  // As in Allotment.
  const std::optional<job::Sector>& sector() const { return allotment_.sector(); }
  double share(const membership::View& view) const { return allotment_.share(view); }
  void allot(const Census& census, std::span<const job::Sector> others);
  bool is_meant_for(NodeId node, const membership::View& view);  // the node should start it
  bool concerns(NodeId node, const Census& census);              // the node's pulses should carry it

  void reconcile(const Census& census, const Leave& leave, const SeedSource& seeds, OrdersByNode& orders);
  // The state and the reason are those of the last reconciliation.
  JobState state() const { return state_; }
  const std::string& reason() const { return reason_; }
  JobStatus status() const;
  // With its shortage.
  JobStatus status(const Census& census) const;
  job::Pulse pulse(const Census& census);  // for one that is about to leave

 private:
  struct Node {
    job::Counts counts;
    job::Occupancy occupancy;
    job::LegLimits leg_limits, sum_limits;
    bool waits_for_homes = false, lacks_room = false, is_stepping = false;
    std::optional<Error> trouble;
    bool has_given_up = false;  // until the job is started afresh
  };
  void note_done();
  bool is_narrow() const { return !sector() || !sector()->is_whole(); }
  Census for_placement(Census census);  // the answer lasts until the next call
  bool keeps_mark() const {
    return recorded_.state != JobState::done && recorded_.state != JobState::deleted;
  }
  std::uint64_t legs_in_all() const { return std::uint64_t{outline_.shards()} * outline_.legs(); }
  bool lacks_third_place(const Census& census) const;
  void retire(NodeId node);
  void reconcile_open(const Census& census, const Leave& leave, const SeedSource& seeds,
                      OrdersByNode& orders);
  void reconcile_done(const Census& census, const Leave& leave, const SeedSource& seeds,
                      OrdersByNode& orders);
  void mend_copies(const Census& census, const Leave& leave, OrdersByNode& orders);
  bool retrace_stuck_shards(const Census& census, const Leave& leave);
  void place_homes(const Census& census, const SeedSource& seeds, OrdersByNode& orders);
  job::Occupancy occupancy(const membership::View& view) const;
  job::LegLimits leg_limits(const membership::View& view) const;
  bool owes_pulse(const Census& census);
  bool owes_limits(const membership::View& view) const;
  bool is_surveyed(const Census& census) const;
  std::string reason_to_pause(const Census& census, const Leave& leave) const;
  void note_trial(const Census& census, double share_reached, bool has_moved);
  void note_headway(const Census& census, const Leave& leave);
  std::string reason_for_standstill(const Census& census);
  std::optional<std::string> reason_to_fail() const;
  void count_stored(JobStatus& status) const;
  std::uint64_t steps_left_at_most() const;
  JobStatus progress() const;
  std::uint32_t legs_stored() const { return catalog_.totals().shards_by_legs_stored.begin()->first; }
  double time_after(std::uint32_t legs) const;
  double stored_until() const;
  job::Digest digest() const;
  std::optional<std::uint64_t> sums() const;

  JobStatus recorded_;
  const std::optional<JobStatus> backed_up_;  // see ask::Submit
  const job::Job outline_;
  const std::uint64_t place_;
  bool was_restored_;
  DiskSet uncounted_;
  HighWaterMark mark_, durable_mark_;
  bool has_mark_risen_ = false, is_mark_in_doubt_;
  mutable std::optional<std::uint64_t> legs_missing_;  // until the catalog or the mark changes
  platform::Clock& clock_;
  spdlog::logger& log_;
  platform::Instant submitted_at_;

  Catalog catalog_;
  Homes homes_;
  Recounts recounts_{recorded_.id, outline_, log_};
  Rolls rolls_;
  Copies copies_;
  Crashes crashes_;
  Unfit unfit_;
  Headway headway_;
  Forecast forecast_;
  std::optional<Duration> set_aside_at_;
  std::string set_aside_for_;
  Duration advanced_at_{}, open_at_{};
  Duration untraced_at_{}, unstored_at_{};  // when it was last so; the latter, if a leg lacked two copies
  double share_reached_max_ = 0;
  std::uint64_t legs_traced_max_ = 0;
  Allotment allotment_{recorded_.id, outline_.plan};
  Division division_{recorded_.id, outline_, log_};
  job::LegLimits limits_sent_;
  Duration survey_began_at_{}, walked_at_{};
  std::map<NodeId, Node> nodes_;  // that have started the job
  std::set<NodeId> troubled_;     // of those
  std::map<NodeId, std::string> printed_;
  job::Counts retired_;  // of incarnations that are gone

  std::optional<Duration> covered_at_;  // since when everything has had its copies, on nodes that stay
  std::optional<Duration> holed_at_;    // since when a done job has lacked a leg altogether
  bool traced_ = false, recomputing_ = false, differs_ = false, mending_ = false;
  bool is_counted_ = false;                 // every living node has told what it holds
  std::optional<Duration> hindered_since_;  // its repair, but for short breaks
  Duration hindered_at_{};
  bool is_beyond_repair_ = false;
  // What Catalog::is_spread() last said of the living spread, and at which version of the view.
  mutable std::optional<std::pair<bool, std::uint64_t>> is_spread_;
  std::string loss_;
  JobState state_;
  std::string reason_;
};

using Supervisors = std::map<JobId, Supervisor>;

}  // namespace tidewright::control
