// Holds what the cluster records, and what its clients are told, against the promises.
#pragma once

#include "sim/cluster/onlooker.hpp"
#include "sim/trial/durability.hpp"
#include "sim/trial/findings.hpp"
#include "sim/trial/scenario.hpp"

namespace tidewright::sim {

class Judge {
 public:
  Judge(const Scenario& scenario, const Onlooker& onlooker, Durability& durability, Findings& findings);

  // From the onlooker.
  void on_record(const control::JobRecord& record);
  void on_view();
  void on_progress(const control::JobStatus& status, Duration now);

  // From clients.
  void on_acknowledged(JobId id);
  void on_withdrawal(JobId id) { withdrawn_.insert(id); }                    // as it is sent
  void on_regret(JobId id, control::JobState wish) { regrets_[id] = wish; }  // before it is sent
  void on_regret_accepted(JobId id);
  void on_status(JobId id, const Result<control::JobStatus>& status);
  void on_error(JobId id, const Error& error);
  // `whole` if the client took the job for complete.
  void on_tracks(JobId id, job::TrajectoryRange range, std::span<const job::Track> tracks, bool whole);
  void on_sheet(JobId id, sums::Sheet sheet, const sums::Entries& entries);
  // Whether any client has been told so.
  bool was_shown_done(JobId id) const { return jobs_.at(id).shown_done; }
  // A read that began after that took the job for unfinished, and claimed to be sure.
  void on_silent_hole(JobId id) {
    breach(Promise::exact_trajectories, id, "after done, a read gave prefixes and succeeded");
  }

  // `wait` outlasts the loss of its job's record, so a job that is forgotten shows as a stall.
  void on_stall(const std::function<bool(JobId)>& is_recorded);

  bool has_unclaimed_job() const;  // it exists, and no client was given its id
  void close();

 private:
  struct Job {
    const SampleJob* sample = nullptr;
    job::Job outline;
    std::uint32_t legs_said_stored = 0;
    bool recorded_done = false, shown_done = false;
    // What it last showed, when and under whose lead, and for how long that has been so with no reason.
    std::tuple<std::string, double, std::uint64_t, std::uint64_t> shown;
    Duration shown_at{}, unexplained_for{};
    std::optional<Durability::Cover> when_done, when_acknowledged;
    store::Spread least_in_view{store::copies_max, store::copies_max};
  };
  void judge_done(JobId id, Job& job);
  void judge_spread(JobId id, const Durability::Cover& cover, Promise promise, std::string_view what);
  void judge_stored_until(const control::JobStatus& status, Job& job);
  void judge_failure(const control::JobStatus& status, const Job& job);
  void judge_totals(const control::JobStatus& status, const Job& job);
  bool regretted(JobId id, control::JobState wish) const;
  void breach(Promise promise, JobId id, std::string_view how);

  const Scenario& scenario_;
  const Onlooker& onlooker_;
  Durability& durability_;
  Findings& findings_;
  std::map<JobId, Job> jobs_;
  std::map<JobId, control::JobState> regrets_;
  std::set<JobId> withdrawn_;
  std::optional<JobId> acknowledged_too_soon_;  // told at the end, since what comes of it may be worse
};

}  // namespace tidewright::sim
