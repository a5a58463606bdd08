#include "sim/trial/judge.hpp"

#include <fmt/format.h>

#include <cmath>

#include "store/holders.hpp"

namespace tidewright::sim {
namespace {

using control::JobState;

bool is_prefix(const auto& part, const auto& whole) {
  return part.size() <= whole.size() && std::equal(part.begin(), part.end(), whole.begin());
}

}  // namespace

Judge::Judge(const Scenario& scenario, const Onlooker& onlooker, Durability& durability, Findings& findings)
    : scenario_(scenario), onlooker_(onlooker), durability_(durability), findings_(findings) {}

void Judge::breach(Promise promise, JobId id, std::string_view how) {
  findings_.breach(promise, fmt::format("job {}: {}", control::job_id_text(id), how));
}

bool Judge::regretted(JobId id, JobState wish) const {
  return regrets_.contains(id) && regrets_.at(id) == wish;
}

void Judge::on_record(const control::JobRecord& record) {
  const control::JobStatus& status = record.status;
  const JobId id = status.id;
  if (!jobs_.contains(id)) {
    if (status.state == JobState::deleted) return findings_.mark("an unfinished upload was dropped");
    for (const Scenario::Errand& errand : scenario_.errands) {
      if (errand.job.submission.job.name == status.name) jobs_[id].sample = &errand.job;
    }
    jobs_.at(id).outline = record.outline;
    durability_.track(id, record.outline);
    on_view();
  }
  Job& job = jobs_.at(id);
  const auto before = onlooker_.jobs().find(id);
  if (before != onlooker_.jobs().end() && control::has_ended(before->second.state) &&
      status.state != JobState::deleted && status.state != JobState::failed) {
    breach(Promise::honest_status, id, "its record changed after it had ended");
  }
  if (status.state == JobState::failed) judge_failure(status, job);
  if (status.state == JobState::deleted && withdrawn_.contains(id)) {
    if (job.when_acknowledged || job.recorded_done)
      breach(Promise::never_forgotten, id, "withdrawn after it was acknowledged or done");
    return findings_.mark("a job was withdrawn");
  }
  if ((status.state == JobState::cancelled || status.state == JobState::deleted) &&
      !regretted(id, status.state)) {
    breach(Promise::never_forgotten, id, "was ended though nobody asked");
  }
  if (status.state != JobState::done) return;
  judge_done(id, job);
  judge_totals(status, job);
}

void Judge::judge_done(JobId id, Job& job) {
  job.recorded_done = true;
  if (job.sample->doomed) breach(Promise::exact_trajectories, id, "done, though its physics throws");
  const Durability::Cover cover = durability_.best_cover(id);
  if (cover.drives < durability_.copies_wanted(id)) {
    breach(Promise::durable_when_done, id,
           fmt::format("done, with a chunk durable on {} drives", cover.drives));
  } else if (durability_.cover(id).drives < 2) {
    findings_.mark("a copy was destroyed in a race with done");
  }
  job.when_done = cover;
}

void Judge::judge_failure(const control::JobStatus& status, const Job& job) {
  if (!job.sample->doomed)
    return breach(Promise::no_failure_from_faults, status.id, "failed: " + status.reason);
  findings_.marks["a job failed for its physics"] = 1;
  if (status.reason.find("particle ") == std::string::npos ||
      status.reason.find("step ") == std::string::npos) {
    breach(Promise::honest_status, status.id,
           "failed without naming the particle and the step: " + status.reason);
  }
}

void Judge::on_view() {
  const store::Spread now = store::Spread::of(onlooker_.view());
  for (auto& [id, job] : jobs_)
    job.least_in_view = {std::min(job.least_in_view.hosts, now.hosts),
                         std::min(job.least_in_view.zones, now.zones)};
}

// A coordinator that is stopped, or slow to pulse, cannot be expected to count that time.
void Judge::on_progress(const control::JobStatus& status, Duration now) {
  if (!jobs_.contains(status.id)) return;
  Job& job = jobs_.at(status.id);
  const std::tuple shown(onlooker_.lead(), status.share_done, status.counts.steps,
                         status.counts.field_bytes_loaded + status.counts.source_bytes_read);
  const Duration passed = std::min<Duration>(now - std::exchange(job.shown_at, now), 100ms);
  const bool is_accounted_for =
      std::exchange(job.shown, shown) != shown || status.state != JobState::running || !status.reason.empty();
  job.unexplained_for = is_accounted_for ? 0s : job.unexplained_for + passed;
  if (job.unexplained_for > 45s)
    breach(Promise::honest_status, status.id, "running, with no progress and no reason");
}

bool Judge::has_unclaimed_job() const {
  return std::ranges::any_of(jobs_, [this](const auto& each) {
    return !each.second.when_acknowledged && onlooker_.jobs().at(each.first).state != JobState::deleted;
  });
}

// A view is published a moment after it is acted on, so this can be judged only afterwards.
void Judge::close() {
  if (acknowledged_too_soon_)
    breach(Promise::never_forgotten, *acknowledged_too_soon_,
           "acknowledged before its deed and its seeds had their copies");
  for (const auto& [id, job] : jobs_) {
    if (job.when_done) judge_spread(id, *job.when_done, Promise::durable_when_done, "done with a chunk");
    if (job.when_acknowledged)
      judge_spread(id, *job.when_acknowledged, Promise::never_forgotten,
                   "acknowledged with its deed or seeds");
  }
}

void Judge::judge_spread(JobId id, const Durability::Cover& cover, Promise promise, std::string_view what) {
  const store::Spread& in_view = jobs_.at(id).least_in_view;
  const auto due = [&](std::size_t places) { return std::min(places, durability_.copies_wanted(id)); };
  if (cover.hosts < due(in_view.hosts))
    breach(promise, id, fmt::format("{} on too few hosts, though more were always in view", what));
  if (cover.zones < due(in_view.zones))
    breach(promise, id, fmt::format("{} in too few zones, though more were always in view", what));
}

void Judge::judge_totals(const control::JobStatus& status, const Job& job) {
  const SampleJob& sample = *job.sample;
  if (status.digest != sample.digest) breach(Promise::exact_trajectories, status.id, "the digest is wrong");
  if (status.finished != sample.tracks.size() || status.steps != sample.steps) {
    breach(Promise::exact_trajectories, status.id,
           fmt::format("done after {} steps of {} trajectories, not {} of {}", status.steps, status.finished,
                       sample.steps, sample.tracks.size()));
  }
  job::Endings endings{};
  for (const job::Track& track : sample.tracks) ++endings.at(job::index_of(track.ending));
  if (status.endings != endings) breach(Promise::exact_trajectories, status.id, "the endings are miscounted");
}

void Judge::on_acknowledged(JobId id) {
  if (!jobs_.contains(id))
    return breach(Promise::never_forgotten, id, "acknowledged before the registry had it");
  if (onlooker_.jobs().at(id).state == JobState::deleted)
    return breach(Promise::never_forgotten, id, "acknowledged after it was withdrawn");
  withdrawn_.erase(id);
  if (jobs_.at(id).when_acknowledged.emplace(durability_.best_input_cover(id)).drives <
          durability_.copies_wanted(id) ||
      (!durability_.any_damage() && durability_.input_copies(id) < durability_.copies_wanted(id)))
    acknowledged_too_soon_ = id;
}

void Judge::on_stall(const std::function<bool(JobId)>& is_recorded) {
  for (const auto& [id, job] : jobs_) {
    if (job.when_acknowledged && !regretted(id, JobState::deleted) && !is_recorded(id))
      breach(Promise::never_forgotten, id, "the registry has lost it, and no node has given it back");
  }
}

void Judge::on_regret_accepted(JobId id) {
  findings_.mark(regretted(id, JobState::deleted) ? "a job was deleted" : "a job was cancelled");
  if (!regretted(id, onlooker_.jobs().at(id).state)) {
    breach(Promise::honest_status, id, "its end was acknowledged before the registry had it");
  }
}

void Judge::on_status(JobId id, const Result<control::JobStatus>& status) {
  if (!status) return on_error(id, status.error());
  Job& job = jobs_.at(id);
  judge_stored_until(*status, job);
  findings_.marks[fmt::format("a client saw a job {}", control::name_of(status->state))] = 1;
  const bool said_done =
      status->state == JobState::done || status->state == JobState::repairing || status->digest;
  if (said_done && !job.recorded_done)
    breach(Promise::durable_when_done, id, "shown as done before it was recorded");
  if (said_done) judge_totals(*status, job);
  job.shown_done |= said_done;
  if (status->state == JobState::failed) judge_failure(*status, job);
  if (status->state == JobState::cancelled && !regretted(id, JobState::cancelled)) {
    breach(Promise::honest_status, id, "shown as cancelled");
  }
  if (status->state == JobState::paused && status->reason.empty()) {
    breach(Promise::honest_status, id, "paused for no reason");
  }
  if (status->finished > status->trajectories || status->steps > job.sample->steps) {
    breach(Promise::honest_status, id, "shown as further on than it can be");
  }
}

// Once a drive has been damaged, or the job deleted, what was true when it was said may not be now.
void Judge::judge_stored_until(const control::JobStatus& status, Job& job) {
  if (durability_.any_damage() || regretted(status.id, JobState::deleted)) return;
  const job::Timeline& timeline = job.outline.timeline;
  const Step steps = std::lround((status.stored_until - timeline.start) / timeline.dt);
  const std::uint32_t legs = steps == 0 ? 0 : job.outline.leg_of(steps - 1) + 1;
  if (legs <= job.legs_said_stored) return;
  job.legs_said_stored = legs;
  if (durability_.cover(status.id, legs).drives < 2) {
    breach(Promise::honest_status, status.id, "`stored_until` is beyond what is durable twice");
  }
}

void Judge::on_error(JobId id, const Error& error) {
  if (error.kind == Error::Kind::unavailable) return findings_.mark("a client was told to try later");
  if (error.kind == Error::Kind::bad_input && regretted(id, JobState::deleted)) return;
  const Promise promise =
      error.kind == Error::Kind::bad_input ? Promise::never_forgotten : Promise::no_failure_from_faults;
  breach(promise, id, "a client was told: " + error.message);
}

void Judge::on_sheet(JobId id, sums::Sheet sheet, const sums::Entries& entries) {
  const SampleJob& sample = *jobs_.at(id).sample;
  if (!entries.empty()) findings_.marks["seeds in which a grid was read"] = 1;
  if (std::ranges::equal(entries,
                         sums::within(sample.sums, sums::Cells(sample.submission.job).range_of(sheet))))
    return;
  breach(Promise::exact_trajectories, id,
         fmt::format("grid {} of member {} differs from the single-machine run's in bin {}", sheet.grid,
                     sheet.member, sheet.bin));
}

void Judge::on_tracks(JobId id, job::TrajectoryRange range, std::span<const job::Track> tracks, bool whole) {
  const Promise promise = whole ? Promise::exact_trajectories : Promise::true_prefixes;
  const SampleJob& sample = *jobs_.at(id).sample;
  if (tracks.size() > range.size())
    return breach(promise, id, "a read gave more trajectories than it asked for");
  for (Trajectory trajectory = range.first; const job::Track& track : tracks) {
    const job::Track& truth = sample.tracks[trajectory];
    const bool ended = whole || track.ending != job::Ending::not_yet;
    const bool true_prefix = track.trajectory == trajectory && is_prefix(track.steps, truth.steps) &&
                             is_prefix(track.values, truth.values) &&
                             track.values.size() == track.steps.size() * sample.submission.job.record_bytes();
    if (ended ? track != truth : !true_prefix) {
      return breach(
          promise, id,
          fmt::format(
              "trajectory {} was read as steps {}, and the single-machine run has {}, or other values",
              trajectory, fmt::join(track.steps, " "), fmt::join(truth.steps, " ")));
    }
    if (!ended && !track.steps.empty()) findings_.marks["seeds in which a proper prefix was read"] = 1;
    ++trajectory;
  }
}

}  // namespace tidewright::sim
