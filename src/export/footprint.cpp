#include "export/footprint.hpp"

#include <fmt/format.h>

#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "job/atmosphere.hpp"
#include "job/grids.hpp"
#include "job/same_units.hpp"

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

// During a particle's life: true, false or "perhaps", as Python's compiler says in its program. Of C++,
// nothing is known.
nlohmann::json whether_it_varies(const job::Physics& physics, const std::string& name) {
  if (!physics.builtin.empty()) return name != "source";
  const nlohmann::json program = nlohmann::json::parse(physics.program, nullptr, false);
  if (!program.contains("columns")) return nullptr;
  for (const nlohmann::json& column : program["columns"]) {
    if (column.contains("name") && column["name"] == name && column.contains("varies"))
      return column["varies"];
  }
  return nullptr;
}

// As parts, at submission: see physics/seeds/footprint_classes.hpp.
bool marks_worked_out_classes(const std::string& engine) { return strverscmp(engine.c_str(), "0.12.0") >= 0; }

}  // namespace

Result<> check_footprint(const job::Job& job, const job::Grid& grid) {
  const job::Seeding& seeding = job.seeding;
  const job::Grid::WeightKind kind = job::kind_of_weight(job, grid);
  const std::string units = job::weight_units(job, grid);
  if (job.timeline.dt > 0)
    return bad_input("--as footprint needs a job that is traced backward; put time.end before time.start");
  if (job::decays(job.physics) && grid.weight.empty() &&
      (grid.weight_is != factor || job::settles(job.physics))) {
    return bad_input(
        fmt::format("--as footprint: {}, but the grid \"{}\" counts particles; add to its [[grid]]:\n"
                    "  weight = \"mass\"\n{}",
                    grid.weight_is == factor ? "the particles settle, as no gas does"
                                             : "half_life_days or deposition takes mass away",
                    grid.name, job::how_to_get_an_inert_footprint(job.physics)));
  }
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
    has_every_step_ &= track.steps.empty() || track.steps.back() - track.steps.front() < track.steps.size();
    if (releases.empty() || id + releases[nth].count == release_ends_[nth]) class_of_release_ = first;
    const double own = track.steps.size() > 1 ? first : class_of_release_;
    are_kept_ &= track.steps.size() < 2 || own == class_of_release_;
    if (own >= 0 && own < grid_.classes) ++counts_[static_cast<std::size_t>(own)];
    if (releases.empty() || id + 1 == release_ends_[nth]) {
      for (const auto& [each, count] : std::exchange(counts_, {})) {
        weights_[each] += releases.empty()
                              ? 1
                              : static_cast<double>(count) / static_cast<double>(releases[nth].count) *
                                    weight_of(releases[nth], job_, grid_);
      }
    }
    if (id + 1 == job_.seeding.count) end_member();
  }
}

void Receptors::end_member() {
  if (first_members_weights_.empty()) first_members_weights_ = weights_;
  members_differ_ |= weights_ != first_members_weights_;
  std::ranges::fill(weights_, 0);
}

job::Grid::ClassKind Receptors::kind_of_steady_classes(bool is_of_records) const {
  using Kind = job::Grid::ClassKind;
  const std::string& name = grid_.class_column;
  if (std::ranges::count(job_.physics.placed_columns, name) > 0) return Kind::unstated;
  const nlohmann::json said = whether_it_varies(job_.physics, name);
  const std::optional<bool> varies = said.is_null() ? std::nullopt : std::optional(said != false);
  if (varies == false || (are_the_releases_ && name == "source" && (!varies || has_every_step_)))
    return Kind::receptor;
  if (said == "perhaps") return Kind::unstated;
  if (std::ranges::count(job_.physics.carried_columns, name) > 0 && !are_the_releases_ &&
      std::ranges::count(job_.seeding.columns, name) == 0)
    return Kind::unstated;  // a flag that only some steps would set looks the same
  const bool is_given = release_ends_.empty() && std::ranges::count(job_.seeding.columns, name) > 0;
  const bool may_be_given = is_given || (!varies && release_ends_.empty() && !job_.seeding.columns.empty());
  // That nobody happened to cross a coast does not make land and sea receptors.
  if (!may_be_given && !are_the_releases_) return Kind::part;
  if (!is_given && (is_of_records || !marks_worked_out_classes(job_.engine))) return Kind::unstated;
  if (!varies && (has_every_step_ || is_of_records || (is_given && name == "source"))) return Kind::receptor;
  return Kind::unstated;
}

job::Grid::ClassKind Receptors::kind_of_classes(bool is_of_records) const {
  using Kind = job::Grid::ClassKind;
  return grid_.class_is != Kind::unstated ? grid_.class_is
         : are_kept_ || are_the_releases_ ? kind_of_steady_classes(is_of_records)
                                          : Kind::part;
}

Result<std::vector<double>> Receptors::released_by_class(bool is_of_records) const {
  using Kind = job::Grid::ClassKind;
  const std::vector<double> whole(grid_.classes, released(job_, grid_));
  const Kind kind = kind_of_classes(is_of_records);
  if (kind == Kind::part) return whole;
  std::vector<double> weights = first_members_weights_;
  if (are_the_releases_) {
    weights.assign(grid_.classes, 0);
    for (std::size_t nth = 0; nth < std::min(weights.size(), release_ends_.size()); ++nth)
      weights[nth] = weight_of(job_.seeding.releases[nth], job_, grid_);
  }
  std::ranges::replace(weights, 0.0, whole[0]);
  const bool members_differ = members_differ_ && !are_the_releases_;
  if (kind == Kind::unstated && (weights != whole || members_differ)) {
    return bad_input(fmt::format(
        "--as footprint must know what the classes of \"{}\" are. They change in no record, but the physics "
        "might change them; add one of these to its [[grid]]:\n"
        "  class_is = \"receptor\"  # each particle keeps its class, which has a footprint of its own\n"
        "  class_is = \"part\"      # the classes add up to one footprint\n"
        "For a job that is traced already, add --class-is receptor or --class-is part",
        grid_.class_column));
  }
  if (members_differ)
    return bad_input(
        fmt::format("--as footprint: the members share their particles differently among the classes of "
                    "\"{}\"; export one --member at a time",
                    grid_.class_column));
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
