#include "job/attributes.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "dataset/cf/datum.hpp"
#include "job/grids.hpp"
#include "job/same_units.hpp"

namespace tidewright::job {
namespace {

constexpr std::pair<const char*, const char*> units_of_keys[] = {
    {"time.step", "s"},
    {"time.runtime", "s"},
    {"time.record_every", "s"},
    {"grid.every", "s"},
    {"release.mass", "kg"},
    {"release.rate", "kg s-1"},
    {"physics.parameters.boundary_layer_height", "m"},
    {"physics.parameters.cloud_top_height", "m"},
    {"physics.parameters.horizontal_diffusivity", "m2 s-1"},
    {"physics.parameters.vertical_diffusivity", "m2 s-1"},
    {"physics.parameters.mixing_time_s", "s"},
    {"physics.parameters.convection_time_s", "s"},
    {"physics.parameters.half_life_days", "days"},
    {"physics.parameters.max_age_days", "days"}};

// Empty if it has none.
std::string attribute_of(const Section& particles, const std::string& name, const char* attribute) {
  const Section attributes = particles.section("attributes").section(name);
  attributes.allow_only({"units", "table_units", "positive", "standard_name", "long_name"});
  return attributes.has(attribute) ? attributes.text(attribute, "\"hPa\"") : "";
}

[[noreturn]] void refuse(const std::string& name, const char* attribute, const std::string& theirs,
                         const std::string& ours) {
  throw Mistake{fmt::format(R"(`{}` has {} = "{}", where "{}" is needed; convert it, and set or remove that )"
                            "attribute",
                            name, attribute, theirs, ours)};
}

// If the values of one name differ in their attributes, the later ones are under NAME#2 and so on.
std::vector<std::string> variants_of(const Section& particles, const std::string& name) {
  std::vector<std::string> names;
  for (std::string next = name; particles.section("attributes").has(next);
       next = fmt::format("{}#{}", name, names.size() + 1))
    names.push_back(next);
  return names;
}

void check_datum(const Section& particles, const std::string& name, field::Datum ours) {
  for (const std::string& each : variants_of(particles, name)) {
    dataset::Array array;
    for (const char* attribute : {"standard_name", "long_name"})
      array.attributes[attribute].text = attribute_of(particles, each, attribute);
    const field::Datum theirs = dataset::cf::datum_of(array).value_or(ours);
    if (theirs == ours) continue;
    if (ours == field::Datum::either)
      throw Mistake{fmt::format("`{}` says that it is counted from {}, but the levels may be from either; {}",
                                name, name_of(theirs), dataset::cf::how_to_say_the_datum)};
    throw Mistake{fmt::format(
        "`{}` says that it is counted from {}, but must be from {}; {} the ground's height, and remove its "
        "standard_name and long_name",
        name, name_of(theirs), name_of(ours), ours == field::Datum::sea ? "add" : "subtract")};
  }
}

void check_units_by(decltype(are_same_units) are_same, const Section& particles, const std::string& name,
                    const std::string& units) {
  if (units.empty()) return;
  for (const std::string& each : variants_of(particles, name)) {
    const std::string theirs = attribute_of(particles, each, "units");
    if (!theirs.empty() && !are_same(theirs, units)) refuse(name, "units", theirs, units);
    // Those of a whole table count only for the columns that they could be meant for.
    const std::string shared = attribute_of(particles, each, "table_units");
    if (are_convertible(shared, units) && !are_same(shared, units)) refuse(name, "units", shared, units);
  }
}

}  // namespace

std::string units_given(const Section& particles, const std::string& name) {
  return attribute_of(particles, name, "units");
}

void check_units(const Section& particles, const std::string& name, const std::string& units) {
  check_units_by(are_same_units, particles, name, units);
}

void check_along_axis(const Section& particles, const std::string& name, const field::Description& field,
                      int axis) {
  check_units_by(are_units_of_axis, particles, name,
                 axis < 2 && field.radius > 0 ? "degrees" : field.axes[axis].units);
  if (const auto datum = field.vertical.datum(); datum && axis == 2 && field.axes[2].points.size() > 1)
    check_datum(particles, name, *datum);
  for (const std::string& each : variants_of(particles, name)) {
    const std::string direction = attribute_of(particles, each, "positive");
    if (axis == 2 && !direction.empty() && !field.z_positive.empty() &&
        pascals_in(field.axes[2].units) == 0 && !boost::iequals(direction, field.z_positive))
      refuse(name, "positive", direction, field.z_positive);
  }
}

void check_height(const Section& particles, const std::string& name) {
  check_units(particles, name, "m");
  check_datum(particles, name, field::Datum::ground);
}

void check_attributes_of_keys(const Section& particles, const field::Description& field) {
  for (const auto& [key, units] : units_of_keys) check_units(particles, key, units);
  for (const char* key : {"particles.height", "release.height", "grid.vertical.height"})
    check_height(particles, key);
  for (const char* key : {"particles.region", "release.region", "release.place"})
    for (int a = 0; a < 3; ++a) check_along_axis(particles, fmt::format("{}[{}]", key, a), field, a);
  for (int a = 0; a < 3; ++a) check_along_axis(particles, fmt::format("grid.{}", "xyz"[a]), field, a);
}

}  // namespace tidewright::job
