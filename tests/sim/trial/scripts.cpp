#include "sim/trial/scripts.hpp"

#include "client/results.hpp"

namespace tidewright::sim {
namespace {

using Aim = Scenario::Errand::Aim;
using control::JobState;

constexpr Duration retry_after = 200ms;

bool read_grids(const client::Results& results, Judge& judge, JobId id) {
  const sums::Cells cells(results.job());
  for (sums::Cell cell = 0; cell < cells.end(); cell = cells.range_of(cells.sheet_of(cell)).end) {
    const Result<sums::Entries> entries = results.sheet(cells.sheet_of(cell));
    if (!entries) {
      judge.on_error(id, entries.error());
      return false;
    }
    judge.on_sheet(id, cells.sheet_of(cell), *entries);
  }
  return true;
}

}  // namespace

bool read_range(client::Client& client, Judge& judge, JobId id, job::TrajectoryRange range) {
  const bool after_done = judge.was_shown_done(id);
  const Result<client::Results> results = client::Results::open(client, id);
  if (!results) {
    judge.on_error(id, results.error());
    return false;
  }
  judge.on_status(id, results->status());
  job::TrajectoryRange left = range;
  const Result<> read = results->source()(range, [&](std::span<const job::Track> tracks) -> Result<> {
    judge.on_tracks(id, left, tracks, results->complete());
    left.first = std::min(left.first + tracks.size(), left.end);
    return {};
  });
  if (!read) judge.on_error(id, read.error());
  if (read && left.size() > 0)
    judge.on_error(id, {Error::Kind::failure, "a read that left trajectories out"});
  if (read && after_done && !results->complete() && !results->may_be_done()) judge.on_silent_hole(id);
  return read && results->complete() && read_grids(*results, judge, id);
}

void Scripts::own(client::Client& client) {
  submit(client);
  if (errand_.aim != Aim::finish) regret(client);
  while (wait(client) && !read_range(client, judge_, *id_, {0, errand_.job.tracks.size()})) {
    sleep(client, retry_after);
  }
  owner_finished_ = true;
}

void Scripts::submit(client::Client& client) {
  while (!id_) {
    const Result<JobId> id = client.submit(errand_.job.submission);
    if (id) {
      id_ = *id;
      judge_.on_acknowledged(*id);
    } else {
      findings_.mark("a submission was tried again");
      judge_.on_error(0, id.error());
      sleep(client, retry_after);
    }
  }
}

void Scripts::regret(client::Client& client) {
  sleep(client, errand_.regret_after);
  const bool cancel = errand_.aim == Aim::cancel;
  judge_.on_regret(*id_, cancel ? JobState::cancelled : JobState::deleted);
  // Any other error means that it had ended already, which `wait` will show.
  for (;;) {
    const Result<> result = cancel ? client.cancel(*id_) : client.erase(*id_);
    if (result) judge_.on_regret_accepted(*id_);
    if (result || result.error().kind != Error::Kind::unavailable) return;
    sleep(client, retry_after);
  }
}

// Whether the job is done.
bool Scripts::wait(client::Client& client) {
  for (;;) {
    const Result<control::JobStatus> status = client.wait(*id_, [&](const auto& latest) {
      if (latest) judge_.on_status(*id_, latest);
      return true;
    });
    judge_.on_status(*id_, status);
    if (status) return status->state == JobState::done;
    if (status.error().kind != Error::Kind::unavailable) return false;
    sleep(client, retry_after);
  }
}

void Scripts::peek(client::Client& client) {
  const std::uint64_t trajectories = errand_.job.tracks.size();
  for (const Duration period = dice_.any_scale(errand_.read_period_max / 10, errand_.read_period_max);
       !owner_finished_;) {
    sleep(client, dice_.between(0s, 2 * period));
    const Trajectory first = dice_.chance(0.5) ? 0 : dice_.below(trajectories);
    const Trajectory end = dice_.chance(0.5) ? trajectories : dice_.between(first + 1, trajectories);
    if (id_) read_range(client, judge_, *id_, {first, end});
  }
  // Its side of a partition may not have heard of the end.
  read_range(client, judge_, *id_, {0, trajectories});
}

}  // namespace tidewright::sim
