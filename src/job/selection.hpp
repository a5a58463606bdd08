// A part of a job's results: some trajectories, at some steps, with some of their columns.
#pragma once

#include "job/job.hpp"

namespace tidewright::job {

// A set of trajectories. Their places count them from 0, in ascending order.
class Trajectories {
 public:
  Trajectories() = default;
  explicit Trajectories(std::vector<TrajectoryRange> ranges);  // in any order, and they may overlap

  std::uint64_t size() const { return ends_.empty() ? 0 : ends_.back(); }
  const std::vector<TrajectoryRange>& ranges() const { return ranges_; }  // ascending, and none touch
  // The trajectory at a place below size(), and those that follow it without a gap.
  TrajectoryRange run_at(std::uint64_t place) const;
  Trajectories at_places(TrajectoryRange places) const;
  Trajectories among(const Trajectories& others) const;

  void save(auto& archive) const { archive(ranges_); }
  void load(auto& archive) {
    archive(ranges_);
    *this = Trajectories(std::move(ranges_));
  }

 private:
  std::vector<TrajectoryRange> ranges_;
  std::vector<std::uint64_t> ends_;  // the place after each range
};

// Adds a trajectory to some ranges, and makes no new one if it lies in the last or follows it.
inline void extend(std::vector<TrajectoryRange>& ranges, Trajectory trajectory) {
  if (ranges.empty() || trajectory < ranges.back().first || trajectory > ranges.back().end)
    ranges.push_back({trajectory, trajectory});
  ranges.back().end = std::max(ranges.back().end, trajectory + 1);
}

// Steps on the job's clock, both included.
struct Period {
  Step first = 0, last = 0;

  bool operator==(const Period&) const = default;
  void serialize(auto& archive) { archive(first, last); }
};
using Periods = std::vector<Period>;  // ascending, and none touch

inline bool includes(const Periods& periods, Step step) {
  const auto period = std::ranges::lower_bound(periods, step, {}, &Period::last);
  return period != periods.end() && period->first <= step;
}
// The steps between two times. Nothing if there is none. It is bad input if the period lies outside the run,
// or if it leaves the run and its ends are neither in the calendar's order nor in the order traced.
Result<std::optional<Period>> period_between(const Job& job, double one, double other);
Periods joined(Periods periods);

struct Selection {
  static constexpr std::size_t periods_max = 2048;

  Trajectories trajectories;
  Periods periods;
  std::vector<std::uint32_t> columns;  // places among the physics', ascending
  bool one_record_each = false;        // as a scan gives them

  static Selection all_of(const Job& job);
  bool lies_within(const Job& job) const;
  bool has_all_times(const Job& job) const { return periods == Periods{{0, job.timeline.steps}}; }
  // If it is a range of whole trajectories.
  std::optional<TrajectoryRange> as_range(const Job& job) const;
  bool is_all_of(const Job& job) const { return as_range(job) && trajectories.size() == job.trajectories(); }
  // The most that one trajectory can have, and at least 1.
  std::uint64_t records_max(const Timeline& timeline) const;

  void serialize(auto& archive) { archive(trajectories, periods, columns, one_record_each); }
};

}  // namespace tidewright::job
