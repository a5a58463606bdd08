#include "physics/seeds/carry_over.hpp"

#include "job/carried_rows.hpp"
#include "job/starting_units.hpp"

namespace tidewright::physics {

Result<> check_carry_over(const job::Submission& submission,
                          const std::function<Result<Findings>(Trajectory)>& probe) {
  if (!submission.carried) return {};
  constexpr double tolerance = 1e-6;  // it may be kept or recorded as a float
  const job::Job& job = submission.job;
  const job::Seeding& seeding = job.seeding;
  std::map<std::size_t, Result<Findings>> probed;  // by row
  for (std::size_t value = 0; value < seeding.columns.size(); ++value) {
    const std::string& name = seeding.columns[value];
    const auto undeclared = submission.undeclared_units.find(name);
    const bool is_keyword = std::ranges::count(job.physics.keywords, name) > 0;
    if (undeclared == submission.undeclared_units.end() || (!is_keyword && job.physics.library.empty()))
      continue;
    // It shows a factor best, which 0 would not.
    const std::optional<std::size_t> row = submission.carried->row_of_greatest(value);
    if (!row) continue;
    if (!probed.contains(*row))
      probed.emplace(*row, probe(*row / seeding.continued * seeding.count + *row % seeding.continued));
    const Result<Findings>& found = probed.at(*row);
    TW_TRY(found);
    if (found->values_taken.size() != seeding.columns.size())
      return failure("the physics was given other values");
    const std::optional<double> back = found->recorded(name);
    if (!back || (!is_keyword && found->values_taken[value] == 0)) continue;
    const double given = submission.carried->read(*row, 1)[0].values[value];
    if (!(std::abs(*back - given) <= tolerance * std::abs(given) + std::numeric_limits<float>::min()))
      return bad_input(fmt::format(
          "particles.from: the physics is given '{}' as {}, and at once records it as {}; make its seed undo "
          "what its record does. {}",
          name, given, *back, job::how_to_declare(name, undeclared->second)));
  }
  return {};
}

}  // namespace tidewright::physics
