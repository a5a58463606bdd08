#include "job/settings.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "job/section.hpp"
#include "job/toml_text.hpp"

namespace tidewright::job {
namespace {

bool is_dotted(const toml::node& change) { return change.is_table() && !change.as_table()->is_inline(); }

// Dotted keys make tables that are merged. A table in braces is a value, and replaces the old one.
void overrule(toml::table& old, const toml::table& changes) {
  for (const auto& [key, change] : changes) {
    toml::table* inner = old.get_as<toml::table>(key);
    if (inner && is_dotted(change)) {
      overrule(*inner, *change.as_table());
    } else {
      old.insert_or_assign(key, change);
    }
  }
}

// The [[release]] or [[grid]] that has this name, or else this place, counted from 0.
toml::table* entry_called(toml::array& entries, std::string_view word) {
  for (toml::node& entry : entries)
    if ((*entry.as_table())["name"] == word) return entry.as_table();
  for (std::size_t place = 0; place < entries.size(); ++place)
    if (std::to_string(place) == word) return entries[place].as_table();
  return nullptr;
}

// SECTION.NAME.key changes that entry of [[SECTION]], and SECTION.key the only one.
void overrule_entry(toml::table& job, std::string_view section, const toml::table& changes) {
  toml::array* entries = job.get_as<toml::array>(section);
  for (const auto& [key, change] : changes) {
    if (!entries || !entries->is_array_of_tables())
      throw Mistake{fmt::format("--set {0}.{1}: the job has no [[{0}]]; add one", section, key.str())};
    if (toml::table* entry = is_dotted(change) ? entry_called(*entries, key.str()) : nullptr) {
      overrule(*entry, *change.as_table());
    } else if (is_dotted(change)) {
      throw Mistake{fmt::format("--set {0}.{1}: no [[{0}]] has that name; give its name, or its place from 0",
                                section, key.str())};
    } else if (entries->size() == 1) {
      entries->front().as_table()->insert_or_assign(key, change);
    } else {
      throw Mistake{fmt::format(
          "--set {0}.{1}: the job has several [[{0}]]; say which, as in {0}.NAME.{1} or {0}.0.{1}", section,
          key.str())};
    }
  }
}

// A file overrules a name, so naming a built-in physics must also take the file away.
void apply(toml::table setting, toml::table& job) {
  toml::table* physics = job.get_as<toml::table>("physics");
  if (physics && setting["physics"]["name"]) physics->erase("source");
  for (const char* section : {"release", "grid", "sample"}) {
    if (const toml::node* change = setting.get(section); change && is_dotted(*change)) {
      overrule_entry(job, section, *change->as_table());
      setting.erase(section);
    }
  }
  overrule(job, setting);
}

// The file or the name; empty for a physics that takes no parameters.
std::string taker_of_parameters(const toml::table& job) {
  const std::string name = job["physics"]["name"].value_or("");
  return job["physics"]["source"].value_or(name == "atmosphere" ? name : "");
}

// Naming another physics takes away the parameters that the job file gave its own.
void apply_all(const std::vector<toml::table>& settings, toml::table& job) {
  if (std::ranges::any_of(settings, [](const toml::table& each) { return !!each["physics"]["name"]; })) {
    toml::table changed = job;
    for (const toml::table& setting : settings) apply(setting, changed);
    const std::string own = taker_of_parameters(job);
    if (!own.empty() && own != taker_of_parameters(changed)) job["physics"].as_table()->erase("parameters");
  }
  for (bool source_was_set = false; const toml::table& setting : settings) {
    apply(setting, job);
    // A file that was set, and is then replaced by a physics without parameters, takes its own with it too.
    if (source_was_set && setting["physics"]["name"] && taker_of_parameters(job).empty())
      job["physics"].as_table()->erase("parameters");
    source_was_set |= !!setting["physics"]["source"];
  }
}

toml::table parse_setting(const std::string& setting) {
  try {
    if (toml::table change = parse_toml(setting); !change.empty()) return change;
  } catch (const toml::parse_error&) {
  }
  // A shell eats the quotes of --set physics.name="euler", so what is not TOML is taken as text.
  const std::size_t equals = setting.find('=');
  try {
    if (equals != std::string::npos && setting.find_first_of("[{\"'", equals) == std::string::npos) {
      return parse_toml(fmt::format("{}='{}'", setting.substr(0, equals), setting.substr(equals + 1)));
    }
  } catch (const toml::parse_error&) {
  }
  throw Mistake{
      fmt::format("--set {:.200}: write it as section.key=TOML_VALUE, such as time.end=2.0", setting)};
}

}  // namespace

void apply_settings(const std::vector<std::string>& settings, toml::table& job) {
  std::vector<toml::table> changes;
  std::ranges::transform(settings, std::back_inserter(changes), parse_setting);
  apply_all(changes, job);
}

}  // namespace tidewright::job
