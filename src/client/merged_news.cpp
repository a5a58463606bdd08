#include "client/merged_news.hpp"

#include <set>

namespace tidewright::client {
namespace {

using control::ClusterStatus;
using control::JobStatus;
using store::Rank;

Rank rank_of(const JobStatus& job) {
  return job.digest ? Rank::done : control::has_ended(job.state) ? Rank::stopped : Rank::open;
}

// A node denies a job without etcd's word only if it knows of its deletion.
Rank rank_of(const control::Answer& answer) {
  if (const auto* job = std::get_if<JobStatus>(&answer)) return rank_of(*job);
  const auto* error = std::get_if<Error>(&answer);
  return error != nullptr && error->kind == Error::Kind::bad_input ? Rank::deleted : Rank::none;
}

void merge(ClusterStatus& kept, ClusterStatus other) {
  std::set<JobId> deleted(kept.deleted.begin(), kept.deleted.end());
  deleted.insert(other.deleted.begin(), other.deleted.end());
  kept.deleted.assign(deleted.begin(), deleted.end());
  if (other.more_from) kept.more_from = std::min(*other.more_from, kept.more_from.value_or(*other.more_from));

  std::map<JobId, std::size_t> places;
  for (std::size_t place = 0; place < kept.jobs.size(); ++place) places[kept.jobs[place].id] = place;
  for (JobStatus& job : other.jobs) {
    if (!places.contains(job.id)) {
      kept.jobs.push_back(std::move(job));
    } else if (JobStatus& own = kept.jobs[places.at(job.id)]; rank_of(job) > rank_of(own)) {
      own = std::move(job);
    }
  }
  std::erase_if(kept.jobs, [&](const JobStatus& job) {
    return deleted.contains(job.id) || (kept.more_from && job.id >= *kept.more_from);
  });
  std::ranges::stable_sort(kept.jobs, {}, &JobStatus::submitted_at);
}

}  // namespace

bool merge_news(control::Answer& kept, control::Answer other) {
  if (std::holds_alternative<ClusterStatus>(kept) && std::holds_alternative<ClusterStatus>(other)) {
    merge(std::get<ClusterStatus>(kept), std::get<ClusterStatus>(std::move(other)));
    return false;
  }
  if (rank_of(other) <= rank_of(kept)) return false;
  kept = std::move(other);
  return true;
}

}  // namespace tidewright::client
