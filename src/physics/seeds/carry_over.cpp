#include "physics/seeds/carry_over.hpp"

#include "job/carried_rows.hpp"
#include "job/carried_values.hpp"

namespace tidewright::physics {
namespace {

constexpr double tolerance = 1e-6;  // it may be kept or recorded as a float

// `theirs` are the units in which the earlier job recorded it.
Result<> compare(const job::Job& job, const std::string& name, const std::string& theirs, double given,
                 ByteView record) {
  const auto refusal = [&](const std::string& why) {
    return bad_input(
        fmt::format("particles.from: {}. If the physics takes it up {}, add under [particles]:\n  {}", why,
                    theirs.empty() ? "in the earlier job's units" : fmt::format(R"(in "{}")", theirs),
                    job::units_line(name, theirs)));
  };
  for (const job::Column& column : job.physics.columns) {
    if (column.name != name) {
      record = record.subspan(column.bytes());
      continue;
    }
    const double back = column.number_at(record.data());
    if (!(std::abs(back - given) <= tolerance * std::abs(given) + std::numeric_limits<float>::min())) {
      return refusal(fmt::format(
          "the physics is given '{}' as {}, and at once records it as {}, so it seems to take it up in "
          "other units than it records; make its seed undo what its record does",
          name, given, back));
    }
    if (column.units.empty() || theirs.empty() || job::are_same_units(theirs, column.units)) return {};
    return bad_input("particles.from: " + job::other_units_text(name, theirs, column.units));
  }
  if (theirs.empty()) return {};
  return refusal(
      fmt::format("the physics takes up '{}' but does not record it, so nothing shows in what units", name));
}

}  // namespace

Result<> check_carry_over(const job::Submission& submission,
                          const std::function<Result<Findings>(Trajectory)>& probe) {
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
    if (found->record.size() != job.record_bytes() || found->values_taken.size() != seeding.columns.size())
      return failure("the physics' first records differ in their columns");
    if (is_keyword || found->values_taken[value] != 0)
      TW_TRY(compare(job, name, undeclared->second, submission.carried->read(*row, 1)[0].values[value],
                     found->record));
  }
  return {};
}

}  // namespace tidewright::physics
