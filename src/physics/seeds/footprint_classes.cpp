#include "physics/seeds/footprint_classes.hpp"

namespace tidewright::physics {
namespace {

// The first seed, with the whole number of each column that is furthest from its own.
job::Seed with_other_values(const std::vector<job::Seed>& seeds) {
  const std::vector<double>& own = seeds[0].values;
  job::Seed other = seeds[0];
  for (const job::Seed& seed : seeds) {
    for (std::size_t i = 0; i < own.size(); ++i) {
      const double value = seed.values[i];
      if (value == std::floor(value) && !(std::abs(value - own[i]) <= std::abs(other.values[i] - own[i])))
        other.values[i] = value;
    }
  }
  return other;
}

std::optional<double> recorded(const Result<Findings>& found, const std::string& name) {
  if (!found) return std::nullopt;
  for (std::size_t at = 0; const job::Column& column : found->columns) {
    if (column.name == name && at + column.bytes() <= found->record.size())
      return column.number_at(&found->record[at]);
    at += column.bytes();
  }
  return std::nullopt;
}

}  // namespace

void mark_worked_out_classes(job::Submission& submission,
                             const std::function<Result<Findings>(const job::Submission&)>& probe) {
  job::Job& job = submission.job;
  const job::Seeding& seeding = job.seeding;
  const auto is_in_doubt = [&](const job::Grid& grid) {
    return grid.classes > 1 && grid.class_is == job::Grid::ClassKind::unstated &&
           std::ranges::count(seeding.columns, grid.class_column) == 0;
  };
  const bool by_release = seeding.releases.size() > 1;
  if (job.timeline.dt > 0 || seeding.continued > 0 || std::ranges::none_of(job.grids, is_in_doubt) ||
      (!by_release && (submission.seeds.empty() || seeding.columns.empty())))
    return;

  // Its first particle has the same number in another release, or other values in the same place.
  job::Submission changed{.job = job};
  if (by_release)
    std::swap(changed.job.seeding.releases[0], changed.job.seeding.releases[1]);
  else
    changed.seeds = {with_other_values(submission.seeds)};
  const Result<Findings> first = probe(submission), second = probe(changed);
  for (job::Grid& grid : job.grids) {
    const std::optional<double> one = recorded(first, grid.class_column),
                                other = recorded(second, grid.class_column);
    if (is_in_doubt(grid) && one && other && (by_release ? std::islessgreater(*one, *other) : one == other))
      grid.class_is = job::Grid::ClassKind::part;
  }
}

}  // namespace tidewright::physics
