#include "job/last_records.hpp"

#include "job/toml_text.hpp"

namespace tidewright::job {
namespace {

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

std::string wind_named_in(const std::string& job_text) {
  try {
    return parse_toml(job_text)["field"]["wind"][0].value_or("");
  } catch (const toml::parse_error&) {
    return {};
  }
}

Result<LastRecords> last_records_of_job(const DoneJob& done, TrajectoryRange range) {
  const Job& job = *done.job;
  LastRecords found{.sources = job.seeding.sources(),
                    .physics = job.physics.source,
                    .z_positive = job.field.z_positive,
                    .calendar = job.field.calendar,
                    .wind = job.field.variables.empty() ? "" : job.field.variables[0].name,
                    .z_datum = job.field.vertical.datum(),
                    .handover = Handover::of(job),
                    .rows_before = range.first,
                    .rows_after = job.trajectories() - range.end};
  for (const Column& column : job.physics.columns) found.variables.push_back({column.name, column.units});
  for (LastRecords::Variable& variable : found.variables) variable.values.reserve(range.size());
  for (auto* values : {&found.members, &found.times, &found.endings}) values->reserve(range.size());
  TW_TRY(done.tracks(range, [&](std::span<const Track> tracks) { return add(job, tracks, found); }));
  return found;
}

}  // namespace tidewright::job
