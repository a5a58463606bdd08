#include "physics/seeds/carry_over.hpp"

#include "job/carried_rows.hpp"
#include "job/carried_values.hpp"
#include "job/unit_spellings.hpp"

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

// CF has given a practical salinity both "1e-3" and "1", for the same numbers.
bool may_be_salinities(const std::string& one, const std::string& other) {
  return one == "1" && job::ratio_of_units(other, "1e-3").value_or(0) == 1;
}

// A seed's value may be in any units that the physics expects, unless its very number is recorded in others.
Result<> check_seeds(const job::Submission& submission,
                     const std::function<Result<Findings>(Trajectory)>& probe) {
  const job::Job& job = submission.job;
  const std::vector<std::string>& names = job.seeding.columns;
  std::size_t end = 0;
  for (const job::Column& column : job.physics.columns) {
    const std::size_t offset = std::exchange(end, end + column.bytes());
    const auto theirs = submission.undeclared_units.find(column.name);
    if (theirs == submission.undeclared_units.end() || theirs->second.empty() || column.units.empty() ||
        job::ratio_of_units(theirs->second, column.units).value_or(1) == 1)
      continue;
    if (may_be_salinities(theirs->second, column.units) || may_be_salinities(column.units, theirs->second))
      continue;
    const std::size_t value = std::ranges::find(names, column.name) - names.begin();
    const auto seed = std::ranges::find_if(submission.seeds, [&](const job::Seed& each) {
      return std::isnormal(each.values[value]);  // 0 is the same in all units
    });
    if (seed == submission.seeds.end()) continue;
    const Result<Findings> found = probe(seed - submission.seeds.begin());
    if (!found || found->record.size() != job.record_bytes() || found->values_taken.size() != names.size())
      continue;
    const bool is_taken =
        std::ranges::count(job.physics.keywords, column.name) > 0 || found->values_taken[value] != 0;
    if (is_taken && std::abs(column.number_at(&found->record[offset]) / seed->values[value] - 1) <= tolerance)
      return bad_input(fmt::format(
          R"(`{}` has units = "{}", but the physics records those numbers as "{}"; convert it, and set or )"
          "remove that attribute",
          column.name, theirs->second, column.units));
  }
  return {};
}

}  // namespace

Result<> check_carry_over(const job::Submission& submission,
                          const std::function<Result<Findings>(Trajectory)>& probe) {
  if (!submission.carried) return check_seeds(submission, probe);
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
