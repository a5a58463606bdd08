#include "job/last_records.hpp"

namespace tidewright::job {
namespace {

constexpr std::size_t values_at_once = 1 << 22;

double value_at(const std::byte* place, const Column& column) {
  return column.type == Column::Type::i64 ? starting_value(load<std::int64_t>(place))
                                          : column.number_at(place);
}

Result<> add(const Job& job, std::span<const Track> tracks, LastRecords& found) {
  for (const Track& track : tracks) {
    if (track.steps.empty()) return failure(fmt::format("trajectory {} has no record", track.trajectory));
    const std::uint64_t member = track.trajectory / job.seeding.count;
    found.members.push_back(static_cast<double>(member));
    found.times.push_back(job.timeline.time_at(track.steps.back()));
    found.endings.push_back(static_cast<double>(track.ending));
    const std::byte* place = ByteView(track.values).last(job.record_bytes()).data();
    for (std::size_t i = 0; i < job.physics.columns.size(); place += job.physics.columns[i++].bytes())
      found.variables[i].values.push_back(value_at(place, job.physics.columns[i]));
  }
  return {};
}

}  // namespace

void read_last_records(const Origin& origin, const JobReader& read_job,
                       const std::function<void(LastRecords)>& take) {
  if (!read_job) origin.refuse("there is no such file, and no cluster to ask for such a job");
  const auto check = [](const auto& result) {
    if (!result) throw Mistake{"particles.from: " + result.error().message, result.error().kind};
  };
  const Result<DoneJob> done = read_job(origin.name);
  check(done);
  const Job& job = *done->job;
  LastRecords blank{.sources = job.seeding.sources(),
                    .physics = job.physics.source,
                    .z_positive = job.field.z_positive,
                    .calendar = job.field.calendar};
  for (const Column& column : job.physics.columns) blank.variables.push_back({column.name, column.units});
  const std::size_t rows_at_once = values_at_once / (job.physics.columns.size() + 8);
  for (Trajectory first = 0; first < job.trajectories(); first += rows_at_once) {
    const Trajectory end = std::min(first + rows_at_once, job.trajectories());
    LastRecords found = blank;
    found.rows_before = first;
    found.rows_after = job.trajectories() - end;
    check(done->tracks({first, end}, [&](std::span<const Track> tracks) { return add(job, tracks, found); }));
    take(std::move(found));
  }
}

}  // namespace tidewright::job
