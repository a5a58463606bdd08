// Sees that each job's deed lies beside its chunks, and is as safe as they are; and gives the registry back
// whatever the nodes have and it lacks: a job, its end, or its deletion.
#pragma once

#include "control/coordinator/disk_tracker.hpp"
#include "control/coordinator/seed_files.hpp"
#include "control/coordinator/supervisor.hpp"

namespace tidewright::control {

class Deeds {
 public:
  Deeds(spdlog::logger& log, Links& links, JobBook& book, Nodes& nodes, const SeedFiles& seeds,
        const Sites& sites, const DiskTracker& disks)
      : log_(log), links_(links), book_(book), nodes_(nodes), seeds_(seeds), sites_(sites), disks_(disks) {}

  void report(NodeId node, JobId id, const store::Filed& filed);
  void forget(NodeId node);
  void on_fetched(FetchedDeed fetched);

  // Once a pulse: finds the jobs that are returning.
  void review();
  // After that, unless disks are awaited.
  void restore();
  // Once a pulse for each job, after restore().
  void spread(const Supervisor& job);
  // For a job that is about to be recorded as done. Returns whether that is safe in its deed.
  bool spread_ending(const Supervisor& job, const JobStatus& ending);

  // What a deed must say to count.
  store::Stamp needed(JobId id) const;
  // Of those that do, on living nodes whose disks are listed.
  Safety safety(JobId id) const { return safety(id, needed(id), &membership::View::alive); }
  // The same without the nodes that are draining.
  Safety lasting_safety(JobId id) const { return safety(id, needed(id), &membership::View::stays); }
  // Whether a client may be told that the job is taken, or has ended.
  bool is_safe(JobId id) const { return may_confirm(id, needed(id), &membership::View::alive); }
  // For how long it has lacked safety, beyond what the pace excuses.
  Duration short_for(JobId id) const { return short_for(id, needed(id)); }
  // A node has yet to file it, and is busy filing others.
  bool awaits_its_turn(JobId id) const;
  // Of the ending of a job that is about to be done, if that has been awaited for some seconds.
  std::optional<Safety> overdue_ending(JobId id) const;
  bool is_on_a_living_node(JobId id) const;
  std::vector<NodeId> living_holders(JobId id) const;  // of its definition
  // Whether nodes know better than the registry, which is about to be put right.
  bool is_returning(JobId id) const;
  bool is_any_returning() const { return !returning_.empty(); }
  bool is_any_reviving() const;  // is returning, and not as a deletion
  // The registry lacks it, and living nodes know of it, but too little to give it back.
  bool is_stranded(JobId id) const;
  std::set<JobId> stranded() const;
  // The registry lacks it, but has a done copy from a back-up, whose results no node contradicts.
  bool is_superseded(JobId id) const;
  // Whether enough deeds have the record as it is now, with what a restore has added.
  bool is_revised(JobId id) const;
  // The status to record when a client deletes the job. It follows every restore that is known.
  JobStatus deletion_of(JobId id) const;

 private:
  struct Sent {
    store::Stamp stamp;
    Duration until{};  // when it counts as lost
    std::uint32_t tries = 0;
    bool is_whole = false;  // or the definition went just before it
  };
  struct Kept {
    std::map<NodeId, store::Filed> filed;
    std::map<NodeId, Sent> sent;
    std::optional<Duration> short_since;  // of safety, at `short_of`
    store::Stamp short_of;
    // All was as it should be at this stamp, version of the view and count of changes of holders.
    std::optional<std::tuple<store::Stamp, std::uint64_t, std::uint64_t>> settled;
  };
  struct Fetch {
    Duration due{};
    std::size_t turn = 0;
    SharedBytes definition;
    std::optional<KeptRecord> kept;
    store::Stamp stamp;
  };

  // Null also if the upload was dropped, or if a deed has a restore that the tombstone spares.
  const JobRecord* recorded(JobId id) const;
  std::uint64_t affirmed(JobId id) const;
  store::Stamp best(JobId id) const;
  Safety safety(JobId id, store::Stamp stamp, Counted counted) const;
  Duration short_for(JobId id, store::Stamp stamp) const;
  bool may_confirm(JobId id, store::Stamp stamp, Counted counted) const;
  std::vector<NodeId> keepers(Kept& kept, const Supervisor& job, store::Stamp stamp);
  std::vector<NodeId> witnesses(const Kept& kept, JobId id, std::span<const NodeId> keepers) const;
  bool may_yet_fetch_outcomes(JobId id) const;
  bool send(const Supervisor& job, const JobRecord& record, store::Stamp stamp);
  void fetch(JobId id);
  void take(JobId id, const Fetch& got);

  spdlog::logger& log_;
  Links& links_;
  JobBook& book_;
  Nodes& nodes_;
  const SeedFiles& seeds_;
  const Sites& sites_;
  const DiskTracker& disks_;

  std::map<JobId, Kept> jobs_;
  std::map<NodeId, Duration> filed_at_;  // when each last filed what it was sent
  std::set<JobId> unjudged_;             // reported since the last pulse
  std::uint64_t judged_view_ = 0;
  std::set<JobId> returning_;
  std::set<JobId> noted_;  // some node has reported a note of their deletion
  std::map<JobId, Fetch> fetches_;
  std::size_t jobs_sent_ = 0, bytes_sent_ = 0, long_shots_ = 0;  // in this pulse
};

}  // namespace tidewright::control
