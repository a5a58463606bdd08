// Answers clients for the coordinator. An answer is `confirmed` only if the registry has lately taken a
// write in this epoch, so a coordinator that was replaced while it slept or was cut off misleads nobody.
#pragma once

#include "control/coordinator/departures.hpp"
#include "control/coordinator/roll_call.hpp"
#include "control/coordinator/upload_turns.hpp"

namespace tidewright::control {

class Desk {
 public:
  // What the coordinator knew at its last pulse.
  struct Outlook {
    bool forming = true;    // it has just begun, and its first reports are still coming in
    bool gathering = true;  // some node may yet tell of a job that the registry has lost
    bool registry_lost = false;
    std::string trouble;
  };

  Desk(platform::Platform platform, Links& links, Tenure& tenure, Roster& roster, JobBook& book, Nodes& nodes,
       DiskTracker& disks, const Deeds& deeds, SeedFiles& seeds, const Sites& sites,
       const Supervisors& supervisors, const Outlook& outlook);

  void on_request(platform::Peer from, Request request);
  // Looks again at the requests that are waiting.
  void poll();
  // Whether `submit` waits only for the holders of the job to speak again.
  bool is_confirming(JobId id) const { return roll_calls_.contains(id); }
  bool may_strand_seeds(const Supervisor& job) const;
  // How many living, listed disks have every deletion up to this version of the bulletin.
  std::size_t notes_of_deletions(std::uint64_t version) const;

 private:
  struct Ticket {
    platform::Peer from;
    std::uint64_t number;
    platform::Instant came_at;
    Duration came_in{};  // the same by the watch, as rounds are
  };
  // A successor is seldom both chosen and informed sooner than this after our last write.
  static constexpr Duration fresh_for = 1s;
  static Error not_now(std::string why) { return {Error::Kind::unavailable, std::move(why)}; }

  void serve(const Ticket& ticket, Question question);
  void await_check(const Ticket& ticket, Question question);
  // Of a question that needs the jobs, while disks are awaited or the cluster has not begun.
  bool is_barred(const Question& question) const;
  bool refuse(const Ticket& ticket, const Question& question);
  // These two return false if the request must wait.
  bool try_to_answer(const Ticket& ticket, const Question& question);
  std::optional<Answer> look_up(const Question& question, Duration waited);
  void wait(const Ticket& ticket, Question question);
  void reply(const Ticket& ticket, Answer answer, bool confirmed = true, bool advancing = false);

  void consider(const Ticket& ticket, const ask::Offer& offer);

  // In desk_changes.cpp.
  void submit(const Ticket& ticket, const ask::Submit& submission);
  void take_backed_up(const Ticket& ticket, const ask::Submit& submission);
  Answer find(const JobKey& key) const;
  // Whether the book has a job that would stand in for a new one, by its key or as a copy. No write fences
  // that.
  bool finds_earlier_job(const Question& question) const;
  void withdraw(const Ticket& ticket, JobId id);
  void cancel(const Ticket& ticket, JobId id);
  void erase(const Ticket& ticket, const ask::Delete& question);
  std::optional<Answer> judge_submission(const Supervisor& job, Duration waited);
  std::optional<Answer> judge_copy(const ask::Submit& found, Duration waited);
  bool have_holders_confirmed(JobId id, const Census& census);
  std::optional<Answer> judge_cancellation(JobId id, Duration waited) const;
  std::optional<Answer> judge_service(const ask::SetService& change, Duration waited) const;
  bool awaits_distant_note(const Question& question) const;
  std::optional<Answer> judge_deletion(JobId id, Duration waited) const;
  std::optional<Answer> judge_departure(const Ticket& ticket, const ask::Drained& question) const;
  bool is_erased(JobId id) const;

  // In desk_reports.cpp.
  Error deny(JobId id) const;  // that there is such a job
  JobStatus status_of(const Supervisor& job, const Census& census) const;
  Locations locate_chunks(const Supervisor& job, const ask::Locate& question) const;
  Locations locate_seeds(const ask::Locate& question) const;
  job::ClusterShape shape() const;
  std::string name_lost_jobs() const;  // empty if there are none
  ClusterStatus cluster(JobId first_job) const;

  platform::Platform platform_;
  Links& links_;
  Tenure& tenure_;
  JobBook& book_;
  Nodes& nodes_;
  DiskTracker& disks_;
  const Deeds& deeds_;
  SeedFiles& seeds_;
  const Supervisors& supervisors_;
  const Outlook& outlook_;
  const Duration began_at_;
  platform::Instant gathered_at_ = platform_.clock.now();  // when the outlook last was not `gathering`
  Departures departures_;
  std::vector<std::pair<Ticket, Question>> waiting_;
  std::vector<std::pair<Ticket, Question>>
      unchecked_;  // served once the tenure has been checked since they came
  std::map<JobId, RollCall> roll_calls_;
  UploadTurns turns_;
};

}  // namespace tidewright::control
