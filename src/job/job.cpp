#include "job/job.hpp"

#include <cmath>
#include <set>

#include "job/carried_rows.hpp"
#include "job/windows.hpp"

namespace tidewright::job {

std::optional<Step> Timeline::release_step(double time) const {
  const double exact = (time - start) / dt, slack = rounding_slack(*this) / std::abs(dt);
  if (!(exact >= -slack && exact <= steps + slack)) return std::nullopt;
  return static_cast<Step>(std::clamp<double>(std::ceil(exact - slack), 0, steps));
}

std::vector<std::string> Seeding::sources() const {
  std::vector<std::string> names = earlier_sources;
  const std::set<std::string_view> earlier(earlier_sources.begin(), earlier_sources.end());
  for (const Release& each : releases)
    if (!earlier.contains(each.name)) names.push_back(each.name);
  return names;
}

std::uint64_t Job::field_bytes() const {
  const std::vector<double>& times = field.times;
  const auto [first, last] = std::minmax({timeline.start, timeline.time_at(timeline.steps)});
  const double slack = rounding_slack(timeline);
  const auto from = std::max(std::ranges::upper_bound(times, first + slack), times.begin() + 1) - 1;
  const auto to = std::min(std::ranges::lower_bound(times, last - slack), times.end() - 1);
  return (to - from + 1) * field.snapshot_bytes() * field.members;
}

std::vector<Seed> Submission::rows_of(TrajectoryRange range) const {
  const Seeding& seeding = job.seeding;
  std::vector<Seed> rows;
  while (seeding.listed && rows.size() < range.size()) {
    const Trajectory next = range.first + rows.size();
    const std::uint64_t member = next / seeding.count, id = next % seeding.count;
    if (seeding.continued == 0 && seeding.releases.empty()) {
      rows.push_back(seeds.at(id));
    } else if (id < seeding.continued) {
      const std::uint64_t count = std::min(range.end - next, seeding.continued - id);
      std::ranges::move(carried->read(member * seeding.continued + id, count), std::back_inserter(rows));
    } else {
      Seed& row = rows.emplace_back(Seed{.values = std::vector<double>(seeding.columns.size())});
      const auto after = drawn.upper_bound(id);
      if (after == drawn.begin()) continue;
      const auto& [first, emissions] = *std::prev(after);
      if (id - first >= emissions.particles.size()) continue;
      const auto [x, y, step] = emissions.particles[id - first];
      row.position = {x, y, 0};
      row.release = step;
      row.values.at(std::ranges::find(seeding.columns, "mass") - seeding.columns.begin()) =
          emissions.mass_of(id - first);
    }
  }
  return rows;
}

}  // namespace tidewright::job
