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

double weight_of(const job::Release& release, const job::Job& job, const job::Grid& grid) {
  return is_released_mass(job, grid) ? release.mass : static_cast<double>(release.count);
}

// Of each release's ids.
std::vector<std::uint64_t> ends_of_releases(const job::Seeding& seeding) {
  std::vector<std::uint64_t> ends;
  for (const job::Release& release : seeding.releases)
    ends.push_back((ends.empty() ? 0 : ends.back()) + release.count);
  return ends;
}

// With its offset in a record.
std::pair<const job::Column*, std::size_t> column_named(const job::Job& job, const std::string& name) {
  const auto column = std::ranges::find(job.physics.columns, name, &job::Column::name);
  std::size_t offset = 0;
  for (auto before = job.physics.columns.begin(); before != column; ++before) offset += before->bytes();
  return {&*column, offset};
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

double released(const job::Job& job, const job::Grid& grid) {
  if (job.seeding.releases.empty()) return static_cast<double>(job.seeding.count);
  double weight = 0;
  for (const job::Release& release : job.seeding.releases) weight += weight_of(release, job, grid);
  return weight;
}

Receptors::Receptors(const job::Job& job, const job::Grid& grid)
    : job_(job),
      grid_(grid),
      release_ends_(ends_of_releases(job.seeding)),
      are_the_releases_(!release_ends_.empty()),
      weights_(grid.classes) {}

void Receptors::add(std::span<const job::Track> tracks) {
  const auto [column, offset] = column_named(job_, grid_.class_column);
  const std::vector<job::Release>& releases = job_.seeding.releases;
  const std::size_t record_bytes = job_.record_bytes();
  for (const job::Track& track : tracks) {
    const std::uint64_t id = track.trajectory % job_.seeding.count;
    const std::size_t nth = std::ranges::upper_bound(release_ends_, id) - release_ends_.begin();
    const double first = track.values.empty() ? NAN : column->number_at(&track.values[offset]);
    for (std::size_t at = offset + record_bytes; at < track.values.size(); at += record_bytes) {
      const double later = column->number_at(&track.values[at]);
      are_kept_ &= later == first;
      are_the_releases_ &= later == static_cast<double>(nth);
    }
    if (releases.empty() || id + releases[nth].count == release_ends_[nth]) {
      class_of_release_ = first;
      if (first >= 0 && first < grid_.classes)
        weights_[static_cast<std::size_t>(first)] +=
            releases.empty() ? 1 : weight_of(releases[nth], job_, grid_);
    } else if (track.steps.size() > 1) {
      are_kept_ &= first == class_of_release_;
    }
    if (id + 1 == job_.seeding.count) end_member();
  }
}

void Receptors::end_member() {
  if (first_members_weights_.empty()) first_members_weights_ = weights_;
  members_differ_ |= weights_ != first_members_weights_;
  std::ranges::fill(weights_, 0);
}

Result<std::vector<double>> Receptors::released_by_class() {
  std::vector<double> weights(grid_.classes);
  if (are_the_releases_) {
    for (std::size_t nth = 0; nth < std::min(weights.size(), release_ends_.size()); ++nth)
      weights[nth] = weight_of(job_.seeding.releases[nth], job_, grid_);
  } else if (are_kept_) {
    if (members_differ_)
      return bad_input(
          fmt::format("--as footprint: the members share their particles differently among the classes of "
                      "\"{}\"; export one --member at a time",
                      grid_.class_column));
    weights = first_members_weights_;
  }
  std::ranges::replace(weights, 0.0, released(job_, grid_));
  return weights;
}

bool needs_first_weights(const job::Job& job, const job::Grid& grid) {
  return job::kind_of_weight(job, grid) != factor;
}

Result<> check_first_weights(const job::Job& job, const job::Grid& grid, std::span<const job::Track> tracks) {
  const job::Seeding& seeding = job.seeding;
  const auto [column, offset] = column_named(job, grid.weight);
  const bool is_shared_out = is_released_mass(job, grid);
  const std::vector<std::uint64_t> ends = ends_of_releases(seeding);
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
