#include "physics/seeds/footprint_classes.hpp"

#include <set>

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
  return found ? found->recorded(name) : std::nullopt;
}

}  // namespace

std::vector<std::string> carried_columns(
    const job::Job& job, const Findings& first,
    const std::function<Result<Findings>(Trajectory, std::optional<Trajectory> in_place_of)>& probe) {
  const std::uint64_t count = job.seeding.count;
  if (job.timeline.dt > 0 || job.seeding.continued > 0 || count < 2) return {};
  const auto is_a_class = [](std::optional<double> x) { return x && *x >= 0 && *x == std::floor(*x); };
  std::vector<std::string> open, carried;
  for (const job::Column& column : first.columns)
    if (!std::set<std::string>{"x", "y", "z", "lon", "lat"}.contains(column.name) &&
        is_a_class(recorded(first, column.name)))
      open.push_back(column.name);
  // Receptors mostly come in runs of ids, or in turns.
  for (const Trajectory other : std::set<Trajectory>{1, 2, 3, count / 3, count / 2, count - 2, count - 1}) {
    if (open.empty() || other == 0 || other >= count) continue;
    const Result<Findings> own = probe(other, std::nullopt);
    std::optional<Result<Findings>> moved, reversed;
    std::erase_if(open, [&](const std::string& name) {
      const std::optional<double> its = recorded(own, name);
      if (!its || its == recorded(first, name)) return false;
      if (!is_a_class(its)) return true;
      if (!moved) moved = probe(other, 0);
      const std::optional<double> then = recorded(*moved, name);
      if (then != its) return then.has_value();
      // A flag that steps set and never clear is kept in one direction only.
      if (!reversed) reversed = probe(0, other);
      if (!*reversed || recorded(*reversed, name) == recorded(first, name)) carried.push_back(name);
      return true;
    });
  }
  carried.insert(carried.end(), open.begin(), open.end());  // any other particle may be another receptor
  if (carried.empty()) return {};
  // The first particle's own step may lead into that class.
  const Result<Findings> stepped = probe(0, 0);
  std::erase_if(carried, [&](const std::string& name) {
    return stepped && recorded(stepped, name) != recorded(first, name);
  });
  return carried;
}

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
    if (!is_in_doubt(grid) || !one || !other) continue;
    std::vector<std::string>& carried = job.physics.carried_columns;
    if (by_release ? std::islessgreater(*one, *other) : one == other) {
      if (std::ranges::count(carried, grid.class_column) == 0)
        grid.class_is = job::Grid::ClassKind::part;
      else if (by_release)
        job.physics.placed_columns.push_back(grid.class_column);
    } else if (!by_release) {
      std::erase(carried, grid.class_column);  // it counts as a seed's own value
    }
  }
}

}  // namespace tidewright::physics
