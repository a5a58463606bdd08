#include "supply/pacer.hpp"

#include <cmath>

#include "field/rings/ring_parts.hpp"

namespace tidewright::supply {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t span_min = 2;  // a window's snapshots
constexpr std::int64_t span_to_hurry = 3, span_to_wait = 6;
constexpr platform::Duration patience = 2s;         // with an asker that gets no further
constexpr platform::Duration reply_time = 200ms;    // for it to say that it has
constexpr platform::Duration watch_period = 500ms;  // the question or its answer may be lost

constexpr double work_ratio_max = 4;
constexpr platform::Duration waiting_granted = 3s, waiting_gap_max = 300ms;
constexpr double waiting_share_max = 0.8;

bool has_whole_levels(const field::Description& field) {
  const field::PieceSizes layout =
      field::sizes_on_grid(field, field.files.layouts[field.files.stretch(0, 0, 0).layout]);
  return std::int64_t{layout.slab[1]} * layout.piece_slabs[1] >= field.axes[1].cells();
}

}  // namespace

void Pacer::open(const Shelf& shelf) {
  const job::Timeline& timeline = shelf.job->timeline;
  jobs_[shelf.id] = {static_cast<double>(shelf.job->seeding.count) / std::abs(timeline.dt),
                     timeline.time_at(timeline.steps) * (shelf.backward() ? -1 : 1), clock_.now()};
}

bool Pacer::may_wait_for(const Job& job, const Job& other, double at) const {
  return other.end >= at && other.work <= work_ratio_max * job.work &&
         job.waited < waiting_granted + waiting_share_max * (clock_.now() - job.opened_at);
}

bool Pacer::is_early(const Shelf& shelf, const Ask& ask, bool reads_whole_strips) {
  if (ask.urgency == Ask::a_step_waits) return false;
  const std::vector<double>& times = shelf.field().times;
  const Moment moment = Moment::of(shelf.field(), ask.member, ask.snapshot);
  const std::int64_t direction = shelf.backward() ? -1 : 1;
  const std::int64_t span = std::max(cache_.snapshots_that_fit(moment.member), span_min);
  const std::int64_t outside = ask.snapshot - direction * span;  // the nearest that would not fit with it
  if (outside < 0 || outside >= std::ssize(times)) return false;

  // An asker that has asked for two snapshots beyond `outside` will want it again only for a brick that
  // particles enter. To wait for that too would leave no room to read ahead. But in the smallest cache, or if
  // pieces hold many times, too much would be read twice. Whole levels would be decoded again for one brick,
  // so those are waited for wherever there is room. So are whole strips, which would be read again in bits.
  const bool may_hurry = span >= span_to_hurry && shelf.field().files.slab_snapshots_max() == 1 &&
                         (span < span_to_wait || !(reads_whole_strips || has_whole_levels(shelf.field())));
  const double passed =
      may_hurry ? times[outside + direction] * static_cast<double>(direction) : Cursors::never;

  const auto sign = static_cast<double>(direction);
  const platform::Instant now = clock_.now();
  Job& job = jobs_.at(shelf.id);
  bool for_itself = false, for_others = false;
  for (auto& [name, cursor] : cursors_.of(moment.member)) {
    const auto [its_job, asker] = name;
    if (cursor.direction != sign || cursor.oldest > times[outside] * sign || cursor.newest > passed ||
        (its_job != shelf.id && !may_wait_for(job, jobs_.at(its_job), moment.time * sign)))
      continue;
    if (!cursor.awaited_since) cursor.awaited_since = now;
    if (now - cursor.advanced_at > patience && now - *cursor.awaited_since > reply_time) continue;
    (its_job == shelf.id ? for_itself : for_others) = true;
    if (cursor.watched_at && now - *cursor.watched_at < watch_period) continue;
    cursor.watched_at = now;
    watcher_(asker, {its_job, cursor.member, cursor.oldest_snapshot});
  }
  if (for_others && !for_itself) {
    const platform::Duration gap = now - std::exchange(job.waited_until, now);
    if (gap < waiting_gap_max) job.waited += gap;
  }
  return for_itself || for_others;
}

}  // namespace tidewright::supply
