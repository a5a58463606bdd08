#include "job/selection.hpp"

#include <fmt/format.h>

#include <cmath>
#include <limits>
#include <numeric>

#include "job/times.hpp"

namespace tidewright::job {

Trajectories::Trajectories(std::vector<TrajectoryRange> ranges) {
  if (!std::ranges::is_sorted(ranges, {}, &TrajectoryRange::first))
    std::ranges::sort(ranges, {}, &TrajectoryRange::first);
  for (const TrajectoryRange range : ranges) {
    if (range.first >= range.end) continue;
    if (ranges_.empty() || range.first > ranges_.back().end) ranges_.push_back(range);
    ranges_.back().end = std::max(ranges_.back().end, range.end);
  }
  for (const TrajectoryRange range : ranges_) ends_.push_back(size() + range.size());
}

TrajectoryRange Trajectories::run_at(std::uint64_t place) const {
  const std::size_t nth = std::ranges::upper_bound(ends_, place) - ends_.begin();
  return {ranges_.at(nth).end - (ends_[nth] - place), ranges_[nth].end};
}

Trajectories Trajectories::at_places(TrajectoryRange places) const {
  std::vector<TrajectoryRange> found;
  for (; places.size() > 0; places.first += found.back().size()) {
    const TrajectoryRange run = run_at(places.first);
    found.push_back({run.first, run.first + std::min(run.size(), places.size())});
  }
  return Trajectories(std::move(found));
}

Trajectories Trajectories::among(const Trajectories& others) const {
  std::vector<TrajectoryRange> found;
  for (auto a = ranges_.begin(), b = others.ranges_.begin();
       a != ranges_.end() && b != others.ranges_.end();) {
    found.push_back({std::max(a->first, b->first), std::min(a->end, b->end)});
    ++(a->end < b->end ? a : b);
  }
  return Trajectories(std::move(found));
}

Result<std::optional<Period>> period_between(const Job& job, double one, double other) {
  const Timeline& timeline = job.timeline;
  const double end = timeline.time_at(timeline.steps);
  // 0.3 must match 30 steps of 0.01. Times are rounded to a double, and dates to a microsecond.
  const double rounding =
      (job.field.calendar.empty() ? 0 : 1e-6) +
      2 * std::numeric_limits<double>::epsilon() * (std::abs(timeline.start) + std::abs(end));
  const double slack = std::min(1e-6 + rounding / std::abs(timeline.dt), 0.49);
  const auto [low, high] =
      std::minmax({(one - timeline.start) / timeline.dt, (other - timeline.start) / timeline.dt});
  if (!(high >= -slack && low <= timeline.steps + slack)) {
    return bad_input(fmt::format("that is outside the run, which goes from {} to {}",
                                 moment_text(timeline.start, job.field), moment_text(end, job.field)));
  }
  // A misread end would give the records on the wrong side of the other one.
  if (one > other && timeline.dt > 0 && (low < -slack || high > timeline.steps + slack)) {
    return bad_input(fmt::format("that ends before it begins, and leaves the run, which goes from {} to {}",
                                 moment_text(timeline.start, job.field), moment_text(end, job.field)));
  }
  const double first = std::max(std::ceil(low - slack), 0.0);
  const double last = std::min<double>(std::floor(high + slack), timeline.steps);
  if (first > last) return std::nullopt;
  return Period{static_cast<Step>(first), static_cast<Step>(last)};
}

Periods joined(Periods periods) {
  std::ranges::sort(periods, {}, &Period::first);
  Periods apart;
  for (const Period period : periods) {
    if (apart.empty() || period.first > apart.back().last + 1) apart.push_back(period);
    apart.back().last = std::max(apart.back().last, period.last);
  }
  return apart;
}

Selection Selection::all_of(const Job& job) {
  Selection all{Trajectories({{0, job.trajectories()}}),
                {{0, job.timeline.steps}},
                std::vector<std::uint32_t>(job.physics.columns.size())};
  std::iota(all.columns.begin(), all.columns.end(), 0);
  return all;
}

bool Selection::lies_within(const Job& job) const {
  return (trajectories.size() == 0 || trajectories.ranges().back().end <= job.trajectories()) &&
         std::ranges::all_of(periods,
                             [&](Period p) { return p.first <= p.last && p.last <= job.timeline.steps; }) &&
         std::ranges::includes(all_of(job).columns, columns);
}

std::optional<TrajectoryRange> Selection::as_range(const Job& job) const {
  if (trajectories.ranges().size() != 1 || !has_all_times(job) ||
      columns.size() != job.physics.columns.size())
    return std::nullopt;
  return trajectories.ranges()[0];
}

std::uint64_t Selection::records_max(const Timeline& timeline) const {
  if (one_record_each) return 1;
  // A release, or an ending, may add a record between two multiples of the interval.
  std::uint64_t records = 0;
  const std::uint64_t every = timeline.record_every;
  for (const auto [first, last] : periods)
    records +=
        1 + std::min<std::uint64_t>(last - first, divide_up(std::uint64_t{last}, every) - first / every);
  return std::clamp<std::uint64_t>(records, 1, 1 + divide_up(std::uint64_t{timeline.steps}, every));
}

}  // namespace tidewright::job
