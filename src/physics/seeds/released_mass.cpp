#include "physics/seeds/released_mass.hpp"

#include <fmt/format.h>

#include "job/unit_spellings.hpp"

namespace tidewright::physics {
namespace {

// A seed may also scale the mass a little, so what counts is which reading the record is nearer to.
bool is_converted(double given, double recorded, std::optional<double> ratio) {
  const double change = std::log(recorded / given);
  return ratio ? std::abs(change - std::log(*ratio)) < std::abs(change) : std::abs(change) > 1e-6;
}

}  // namespace

Result<> check_released_mass(const job::Job& job, const std::function<Result<Findings>(Trajectory)>& probe) {
  const job::Physics& physics = job.physics;
  const job::Seeding& seeding = job.seeding;
  const auto column = std::ranges::find(physics.columns, "mass", &job::Column::name);
  const auto declared = physics.keyword_units.find("mass");
  const std::string recorded_units = column == physics.columns.end() ? "" : column->units,
                    units = declared == physics.keyword_units.end() ? recorded_units : declared->second;
  const std::optional<double> ratio = job::ratio_of_units("kg", units);
  if (seeding.releases.empty() || units.empty() || units == "1" || ratio == 1) return {};

  const Result<Findings> found = probe(seeding.continued);
  TW_TRY(found);
  if (found->record.size() != job.record_bytes() || found->values_taken.size() != seeding.columns.size())
    return failure("the physics' first records differ in their columns");
  if (std::ranges::count(physics.keywords, "mass") == 0 &&
      found->values_taken[std::ranges::find(seeding.columns, "mass") - seeding.columns.begin()] == 0)
    return {};
  const double given = seeding.releases[0].mass / static_cast<double>(seeding.releases[0].count);
  if (column != physics.columns.end()) {
    std::size_t offset = 0;
    for (auto before = physics.columns.begin(); before != column; ++before) offset += before->bytes();
    if (is_converted(given, column->number_at(&found->record[offset]),
                     recorded_units.empty() ? ratio : job::ratio_of_units("kg", recorded_units)))
      return {};
  }
  return bad_input(fmt::format(
      R"(release.mass: it is in "kg", but the physics takes it up in "{}"; give the physics' mass )"
      R"(the units "kg", or convert it in the physics' seed and record it)",
      units));
}

}  // namespace tidewright::physics
