#include "control/coordinator/job_queue.hpp"

namespace tidewright::control {
namespace {

// Each priority has its own queue. If that makes too many, the last job of the lowest goes back to wait.
constexpr std::size_t traced_jobs_max = 8, traced_jobs_of_all_priorities_max = 16;
// More may start while all of them together cover the cluster only so often, as narrow jobs do.
constexpr double narrow_shares_max = 2;
constexpr std::size_t narrow_jobs_max = 64;
// Besides those. Nodes must have a job to see that its input is back, so any others take turns at that.
constexpr std::size_t blocked_jobs_max = 8, trials_max = 8;
constexpr Duration set_aside_for = 15s;
// Without a step. To get further than before, a trial must first repeat all since the last stored leg.
constexpr Duration trial_elsewhere_max = 30s;

class Places {
 public:
  // For one more of that priority, beside `trials` that may come to need one.
  bool has_free(std::int32_t priority, std::size_t trials = 0) const {
    const auto not_lower =
        static_cast<std::size_t>(std::distance(taken_.lower_bound(priority), taken_.end()));
    return taken_.count(priority) + trials < traced_jobs_max &&
           not_lower + trials < traced_jobs_of_all_priorities_max;
  }
  bool has_idle_nodes(double share) const {
    return shares_ + share <= narrow_shares_max && taken_.size() < narrow_jobs_max;
  }
  void take(std::int32_t priority, double share) {
    taken_.insert(priority);
    shares_ += share;
  }

 private:
  std::multiset<std::int32_t> taken_;
  double shares_ = 0;  // of the cluster
};

// A job that was set aside takes no place until it has got further than before, so its trials stop no other.
// Whichever has waited longest is tried first, whatever its priority.
void add_trials(std::vector<Supervisor*> jobs, const Places& places, std::set<JobId>& chosen) {
  std::ranges::stable_sort(
      jobs, {}, [](const Supervisor* job) { return std::pair(!job->is_traced(), job->set_aside_at()); });
  std::multiset<std::int32_t> trials;
  for (Supervisor* job : jobs) {
    const std::int32_t priority = job->outline().priority;
    if (job->is_open() && !places.has_free(priority)) job->queue_for_trial();
    if (trials.size() >= trials_max || !places.has_free(priority, trials.count(priority))) continue;
    trials.insert(priority);
    chosen.insert(job->id());
  }
}

}  // namespace

// One that is under way goes on, since to stop it would lose its legs, unless an earlier one that was paused
// wants its place back. A failure ends an open job. A repair is set aside for it, and so begins afresh: the
// cause may be mended.
std::set<JobId> choose_traced(Supervisors& jobs, bool open, const Census& census,
                              const std::string& trouble) {
  std::set<std::tuple<std::int64_t, bool, std::uint64_t, JobId>> line;
  for (const auto& [id, job] : jobs) {
    if (job.is_open() == open && job.can_be_traced() && job.needs_nodes(census))
      line.emplace(-std::int64_t{job.outline().priority}, !job.is_traced(), job.place(), id);
  }
  std::set<JobId> chosen;
  Places places;
  std::vector<Supervisor*> to_try;
  std::set<std::int32_t>
      on_trial;  // later jobs of these priorities leave one place free, or they would starve it
  std::size_t blocked = 0;
  for (const auto& [rank, waits, place, id] : line) {
    using enum Blocker::Kind;
    Supervisor& next = jobs.at(id);
    const std::int32_t priority = next.outline().priority;
    const auto ask_for_a_trial = [&] {
      to_try.push_back(&next);
      on_trial.insert(priority);
    };
    const Blocker blocker = waits ? Blocker() : next.blocker(census, trouble);
    if (blocker.kind == job || blocker.kind == some_nodes) {
      if (blocked < blocked_jobs_max && (open || !next.was_given_up(census))) {
        chosen.insert(id);
        ++blocked;
      } else if (blocker.kind == some_nodes && next.set_aside_at() &&
                 next.unadvanced_for(census) < trial_elsewhere_max) {
        ask_for_a_trial();
      } else {
        next.set_aside(census, blocker.reason);
      }
    } else if (const std::optional<Duration> since = next.set_aside_at()) {
      if (!waits || census.now - *since > set_aside_for) ask_for_a_trial();
    } else if (places.has_free(priority, waits ? on_trial.count(priority) : 0) ||
               ((!waits || on_trial.empty()) && places.has_idle_nodes(next.share(census.view)))) {
      chosen.insert(id);
      places.take(priority, next.share(census.view));
    }
  }
  add_trials(std::move(to_try), places, chosen);
  return chosen;
}

void allot_sectors(Supervisors& jobs, const std::set<JobId>& traced, const Census& census) {
  std::vector<Supervisor*> narrow;
  for (const JobId id : traced)
    if (jobs.at(id).outline().plan.nodes > 0) narrow.push_back(&jobs.at(id));
  for (Supervisor* job : narrow) {
    std::vector<job::Sector> others;
    for (const Supervisor* other : narrow)
      if (other != job && other->sector()) others.push_back(*other->sector());
    job->allot(census, others);
  }
}

}  // namespace tidewright::control
