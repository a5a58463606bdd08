#include "job/last_records.hpp"

namespace tidewright::job {
namespace {

constexpr std::uint64_t seed_rows_max = 1 << 26;  // of a cluster; it spares reading a job that cannot go on

double value_at(const std::byte* place, const Column& column) {
  return column.type == Column::Type::i64 ? starting_value(load<std::int64_t>(place))
                                          : column.number_at(place);
}

}  // namespace

LastRecords last_records_of_job(const Origin& origin, const JobReader& read_job) {
  if (!read_job) origin.refuse("there is no such file, and no cluster to ask for such a job");
  const auto check = [](const auto& result) {
    if (!result) throw Mistake{"particles.from: " + result.error().message, result.error().kind};
  };
  const Result<DoneJob> done = read_job(origin.name);
  check(done);
  const Job& job = *done->job;
  if (job.trajectories() > seed_rows_max)
    origin.refuse(
        fmt::format("it has over {} trajectories, which is the most that can go on", seed_rows_max));
  LastRecords found{.sources = job.seeding.sources(),
                    .physics = job.physics.source,
                    .z_positive = job.field.z_positive,
                    .calendar = job.field.calendar};
  for (const Column& column : job.physics.columns) found.variables.push_back({column.name, column.units});
  check(done->tracks({0, job.trajectories()}, [&](std::span<const Track> tracks) -> Result<> {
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
  }));
  return found;
}

}  // namespace tidewright::job
