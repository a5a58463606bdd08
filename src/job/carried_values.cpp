#include "job/carried_values.hpp"

#include <boost/algorithm/string/trim.hpp>

#include "job/same_units.hpp"
#include "job/starting_units.hpp"
#include "platform/url.hpp"

namespace tidewright::job {
namespace {

// Whether a C++ physics takes it up is known only once it asks.
void check_flaws(const Origin& earlier, const LastRecords::Variable& variable, const Physics& physics) {
  const auto flawed =
      std::ranges::find_if(variable.values, [](double each) { return !Seed::flaw_of(each).empty(); });
  if (flawed != variable.values.end() && std::ranges::count(physics.keywords, variable.name) > 0)
    earlier.refuse(fmt::format("its '{}' {}", variable.name, Seed::flaw_of(*flawed)));
}

// An export labels a column that has no units as the field's variable of that name. Only of this physics' own
// result is it known whether it did.
bool may_be_borrowed(const LastRecords& last, const LastRecords::Variable& variable, const Job& job) {
  const auto same = std::ranges::find(job.field.variables, variable.name, &field::Variable::name);
  return job.physics.builtin.empty() &&
         boost::trim_copy(platform::without_possible_secrets(last.physics)) ==
             boost::trim_copy(platform::without_possible_secrets(job.physics.source)) &&
         same != job.field.variables.end() && are_same_units(variable.units, same->units);
}

}  // namespace

void name_values(const Origin& earlier, const LastRecords& last, Submission& submission) {
  for (const LastRecords::Variable& variable : last.variables) {
    submission.job.seeding.columns.push_back(variable.name);
    const std::string stated = stated_units(earlier.particles, variable.name);
    const std::string taken = declared_units(earlier.particles, submission.job.physics, variable.name);
    if (taken.empty() || variable.units.empty()) {
      if (stated.empty()) submission.undeclared_units[variable.name] = variable.units;
    } else if (!are_same_units(variable.units, taken)) {
      if (!stated.empty() || !may_be_borrowed(last, variable, submission.job))
        earlier.refuse(other_units_text(submission.job.physics, variable.name, variable.units, taken));
      submission.undeclared_units[variable.name] = variable.units;
    }
  }
}

void check_values(const Origin& earlier, const LastRecords& last, const Physics& physics) {
  for (const LastRecords::Variable& variable : last.variables) check_flaws(earlier, variable, physics);
}

}  // namespace tidewright::job
