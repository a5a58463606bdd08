#include "job/starting_units.hpp"

#include <fmt/format.h>

#include <sstream>

#include "job/attributes.hpp"
#include "job/same_units.hpp"

namespace tidewright::job {
namespace {

// A built-in physics converts nothing, so no declaration can help it.
std::string or_declare(const Physics& physics, const std::string& name, const std::string& given) {
  return physics.builtin.empty() ? ". " + how_to_declare(name, given) : "";
}

void check_seeds(const Section& particles, Submission& submission) {
  for (const std::string& name : submission.job.seeding.columns) {
    const std::string given = units_given(particles, name);
    const std::string taken = declared_units(particles, submission.job.physics, name);
    if (taken.empty()) {
      submission.undeclared_units[name] = given;
    } else if (!given.empty() && !are_same_units(given, taken)) {
      throw Mistake{
          fmt::format(R"(`{}` has units = "{}", where "{}" is needed; convert it, and set that attribute{})",
                      name, given, taken, or_declare(submission.job.physics, name, given))};
    }
    check_units(particles, name, taken.empty() ? given : taken);  // its values may come from several arrays
  }
}

void check_releases(const Section& particles, const std::string& name, const std::string& units,
                    Submission& submission) {
  const Physics& physics = submission.job.physics;
  const std::string taken = declared_units(particles, physics, name);
  if (!taken.empty()) {
    if (!are_same_units(taken, units))
      throw Mistake{"release: " + other_units_text(physics, name, units, taken)};
    return;
  }
  std::string& given = submission.undeclared_units[name];  // so far by an earlier job, if by any
  if (given.empty()) given = units;
  if (physics.builtin.empty() && !are_same_units(given, units))
    particles.refuse(
        "from",
        fmt::format(R"(its '{}' is in "{}", but a release's is in "{}"; convert it, and set its units)", name,
                    given, units));
}

}  // namespace

std::string stated_units(const Section& particles, const std::string& name) {
  const Section stated = particles.section("units");
  return stated.has(name) ? stated.text(name, "\"kg\"") : "";
}

std::string declared_units(const Section& particles, const Physics& physics, const std::string& name) {
  const std::string stated = stated_units(particles, name);
  const auto keyword = physics.keyword_units.find(name);
  if (keyword == physics.keyword_units.end()) return stated;
  // A built-in physics converts nothing, whatever the job says.
  if (!stated.empty() && !physics.builtin.empty() && !are_same_units(stated, keyword->second))
    particles.section("units").refuse(
        name, fmt::format(R"("{}" takes it up in "{}"; remove it)", physics.builtin, keyword->second));
  return stated.empty() ? keyword->second : stated;
}

void check_declared_units(const Section& particles, Submission& submission) {
  const Seeding& seeding = submission.job.seeding;
  const Section stated = particles.section("units");
  for (const std::string& name : stated.keys()) {
    if (std::ranges::count(seeding.columns, name) == 0)
      stated.refuse(name, "the particles bring no such starting value; remove it");
  }
  if (particles.has("file")) check_seeds(particles, submission);
  if (!seeding.releases.empty()) check_releases(particles, "mass", "kg", submission);
  if (std::ranges::any_of(seeding.releases, [](const Release& each) { return each.diameter.has_value(); }))
    check_releases(particles, "diameter", "m", submission);
}

Result<> check_recorded_units(const Submission& submission, const std::vector<std::uint8_t>& asked_for) {
  const Physics& physics = submission.job.physics;
  const Seeding& seeding = submission.job.seeding;
  const char* key = seeding.continued > 0      ? "particles.from"
                    : seeding.releases.empty() ? "particles.file"
                                               : "release";
  for (std::size_t value = 0; value < seeding.columns.size(); ++value) {
    const std::string& name = seeding.columns[value];
    const auto given = submission.undeclared_units.find(name);
    const bool is_keyword = std::ranges::count(physics.keywords, name) > 0;
    // Any particle's seed in C++ may read any value.
    if (given == submission.undeclared_units.end() || given->second.empty() ||
        (!is_keyword && physics.library.empty()))
      continue;
    if (const auto column = std::ranges::find(physics.columns, name, &Column::name);
        column != physics.columns.end()) {
      if (!column->units.empty() && !are_same_units(given->second, column->units))
        return bad_input(fmt::format(
            R"({}: its '{}' is in "{}", but the physics records it in "{}", and nothing says what it takes up; convert it, or record it in "{}". {})",
            key, name, given->second, column->units, given->second, how_to_declare(name, given->second)));
    } else if (seeding.continued > 0 && (is_keyword || (value < asked_for.size() && asked_for[value] != 0))) {
      return bad_input(fmt::format(
          "{}: the physics takes up '{}' but does not record it, so nothing shows in what units. {}", key,
          name, how_to_declare(name, given->second)));
    }
  }
  return {};
}

std::string how_to_declare(const std::string& name, const std::string& units) {
  toml::table entry{{name, units.empty() ? "1" : units}};
  entry.is_inline(true);
  std::ostringstream line;
  line << toml::toml_formatter(entry, toml::format_flags::allow_unicode_strings);
  return fmt::format("If the physics does take it up {}, add under [particles]:\n  units = {}",
                     units.empty()
                         ? "as it comes"
                         : fmt::format(R"(in "{0}", as when its seed converts it from "{0}")", units),
                     line.str());
}

std::string other_units_text(const Physics& physics, const std::string& name, const std::string& given,
                             const std::string& taken) {
  return fmt::format(
      R"(its '{0}' is in "{1}", but the physics takes it up in "{2}"; convert it, or give the physics' {0} the units "{1}"{3})",
      name, given, taken, or_declare(physics, name, given));
}

}  // namespace tidewright::job
