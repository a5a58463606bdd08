#include "export/footprint.hpp"

#include <fmt/format.h>

#include <cmath>

#include "job/carried_values.hpp"
#include "job/grids.hpp"

namespace tidewright::exports {
namespace {

using enum job::Grid::WeightKind;

bool is_released_mass(const job::Job& job, const job::Grid& grid) {
  return job::kind_of_weight(job, grid) == amount && !job.seeding.releases.empty();
}

}  // namespace

Result<> check_footprint(const job::Job& job, const job::Grid& grid) {
  const job::Seeding& seeding = job.seeding;
  const job::Grid::WeightKind kind = job::kind_of_weight(job, grid);
  const std::string units = job::weight_units(job, grid);
  if (job.timeline.dt > 0)
    return bad_input("--as footprint needs a job that is traced backward; put time.end before time.start");
  if (seeding.continued > 0 && (kind == amount || (grid.weight == "mass" && kind == unstated) ||
                                !grid.class_column.empty() || !seeding.releases.empty()))
    return bad_input(
        "--as footprint cannot know what an earlier job released; trace it in one job, or export the sums");
  if (kind == unstated) {
    return bad_input(fmt::format(
        "--as footprint must know what the weight \"{}\" is; add one of these to its [[grid]]:\n"
        "  weight_is = \"factor\"  # a pure number, such as a switch, or the part that has not decayed\n"
        "  weight_is = \"amount\"  # {}\n"
        "For a job that is traced already, add --weight-is factor or --weight-is amount",
        grid.weight,
        seeding.releases.empty() ? "each particle starts with 1 of it"
                                 : "a particle's share of its release's mass in kg, times any such number"));
  }
  if (kind == factor &&
      ((!units.empty() && units != "1") || (grid.weight == "mass" && !seeding.releases.empty()))) {
    return bad_input(
        fmt::format("--as footprint: \"{}\" is {}, so it is no factor; record a pure number{}, or write:\n  "
                    "weight_is = \"amount\"",
                    grid.weight, units.empty() || units == "1" ? "the releases' mass" : "in " + units,
                    grid.weight == "mass" ? " under another name" : ""));
  }
  if (is_released_mass(job, grid) && !units.empty() && !job::are_same_units(units, "kg"))
    return bad_input(
        fmt::format(R"(--as footprint: "{}" is in {}, but a release's mass in kg; record it in "kg")",
                    grid.weight, units));
  return {};
}

double released(const job::Job& job, const job::Grid& grid, std::uint32_t of_class) {
  const std::vector<job::Release>& releases = job.seeding.releases;
  if (releases.empty()) return static_cast<double>(job.seeding.count);
  const bool by_source = grid.class_column == "source" && of_class < releases.size();
  double weight = 0;
  for (const job::Release& release : by_source ? std::span(releases).subspan(of_class, 1) : releases)
    weight += is_released_mass(job, grid) ? release.mass : static_cast<double>(release.count);
  return weight;
}

bool needs_first_weights(const job::Job& job, const job::Grid& grid) {
  return job::kind_of_weight(job, grid) != factor;
}

Result<> check_first_weights(const job::Job& job, const job::Grid& grid, std::span<const job::Track> tracks) {
  const job::Seeding& seeding = job.seeding;
  const auto column = std::ranges::find(job.physics.columns, grid.weight, &job::Column::name);
  std::size_t offset = 0;
  for (auto before = job.physics.columns.begin(); before != column; ++before) offset += before->bytes();
  const bool is_shared_out = is_released_mass(job, grid);
  std::vector<std::uint64_t> ends;  // of each release's ids
  for (const job::Release& release : seeding.releases)
    ends.push_back((ends.empty() ? 0 : ends.back()) + release.count);
  const auto greatest = [&](const job::Track& track) {
    double most = 0;
    for (std::size_t at = offset; at < track.values.size(); at += job.record_bytes())
      most = std::max(most, column->number_at(&track.values[at]));
    return most;
  };
  for (const job::Track& track : tracks) {
    if (track.steps.size() < 2) continue;  // it took no step
    double share = 1;
    if (is_shared_out) {
      const auto nth = std::ranges::upper_bound(ends, track.trajectory % seeding.count) - ends.begin();
      share = seeding.releases[nth].mass / static_cast<double>(seeding.releases[nth].count);
    }
    const double first = column->number_at(&track.values[offset]);
    if (std::abs(first - share) <= 1e-6 * share) continue;
    if (is_shared_out && first == 0 && greatest(track) <= (1 + 1e-6) * share) continue;  // switched on later
    return bad_input(
        fmt::format("--as footprint takes each particle's \"{}\" to start at {}, but trajectory {} starts at "
                    "{}; record it divided by what the particle was released with, as a factor, or give the "
                    "masses in [[release]] tables, or export the sums",
                    grid.weight, share, track.trajectory, first));
  }
  return {};
}

}  // namespace tidewright::exports
