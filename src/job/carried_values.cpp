#include "job/carried_values.hpp"

#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "dataset/cf/units.hpp"
#include "job/times.hpp"
#include "job/unit_spellings.hpp"

namespace tidewright::job {
namespace {

// In full, though it may lack its day, or its month too. Empty if it is no date.
std::string epoch_in(const std::string& text) {
  for (const char* rest : {"", "-01", "-01-01"})
    if (const auto date = field::parse_date(text + rest)) return to_string(*date);
  return {};
}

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
         boost::trim_copy(last.physics) == boost::trim_copy(job.physics.source) &&
         same != job.field.variables.end() && are_same_units(variable.units, same->units);
}

// Whether the job or the physics says that it is taken up in the units that were recorded.
bool is_declared(const Origin& earlier, const LastRecords& last, const LastRecords::Variable& variable,
                 const Job& job) {
  const Section stated = earlier.particles.section("units");
  const bool is_stated = stated.has(variable.name);
  const auto keyword = job.physics.keyword_units.find(variable.name);
  const std::string ours = is_stated                                    ? stated.text(variable.name, "\"kg\"")
                           : keyword == job.physics.keyword_units.end() ? ""
                                                                        : keyword->second;
  if (ours.empty() || variable.units.empty()) return is_stated;
  if (are_same_units(variable.units, ours)) return true;
  if (!is_stated && may_be_borrowed(last, variable, job)) return false;
  earlier.refuse(other_units_text(variable.name, variable.units, ours));
}

}  // namespace

// xarray respells those of a date.
bool are_same_units(std::string one, std::string other) {
  boost::trim(one);
  boost::trim(other);
  const std::size_t a = one.find(" since "), b = other.find(" since ");
  if (a == std::string::npos || b == std::string::npos || one == other)
    return ratio_of_units(one, other) == 1;
  const std::string epoch = epoch_in(one.substr(a + 7));
  return dataset::cf::conversion(one.substr(0, a), other.substr(0, b)) == 1 && !epoch.empty() &&
         epoch == epoch_in(other.substr(b + 7));
}

std::string units_line(const std::string& name, const std::string& units) {
  toml::table entry{{name, units.empty() ? "1" : units}};
  entry.is_inline(true);
  std::ostringstream line;
  toml::toml_formatter formatter(entry, toml::format_flags::allow_unicode_strings);
  line << "units = " << formatter;
  return line.str();
}

std::string other_units_text(const std::string& name, const std::string& theirs, const std::string& ours) {
  return fmt::format(
      R"(its '{0}' is in "{1}", but the physics takes it up in "{2}"; record it in "{2}", or convert it and set its units. )"
      "If those are the same, add under [particles]:\n  {3}",
      name, theirs, ours, units_line(name, theirs));
}

void name_values(const Origin& earlier, const LastRecords& last, Submission& submission) {
  const Section stated = earlier.particles.section("units");
  for (const std::string& name : stated.keys()) {
    if (std::ranges::count(last.variables, name, &LastRecords::Variable::name) == 0)
      stated.refuse(name, "the earlier job brings no such starting value; remove it");
  }
  for (const LastRecords::Variable& variable : last.variables) {
    if (!is_declared(earlier, last, variable, submission.job))
      submission.undeclared_units[variable.name] = variable.units;
    submission.job.seeding.columns.push_back(variable.name);
  }
}

void check_values(const Origin& earlier, const LastRecords& last, const Physics& physics) {
  for (const LastRecords::Variable& variable : last.variables) check_flaws(earlier, variable, physics);
}

}  // namespace tidewright::job
