#include "dataset/admission.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "dataset/cf/grid.hpp"
#include "dataset/cf/units.hpp"
#include "dataset/vertical.hpp"

namespace tidewright::dataset {
namespace {

using cf::Survey;
using field::Calendar;

// Whether an earlier file has it too. Files that are told apart by their members are no series.
bool is_repeated(const Survey& found, const Records& earlier) {
  return std::ranges::any_of(
      earlier, [&](const auto& some) { return !some.first || some.second.size() > 1 || !found.steady; });
}

}  // namespace

Result<> Admission::add_file(const Contents& contents, Pairing& pairing, std::vector<Records>& records) {
  seen_.given_units.insert(contents.given_units.begin(), contents.given_units.end());
  for (const std::string& name : contents.grounds) seen_.grounds.try_emplace(name, contents.file.object.path);
  for (const std::string& name : contents.rivals) seen_.rivals.try_emplace(name, contents.file.object.path);
  for (std::size_t v = 0; v < names_.size(); ++v)
    if (const auto& variable = contents.variables[v]; variable && is_repeated(variable->survey, records[v]))
      seen_.repeated.insert(names_[v]);
  TW_TRY(check_methods(contents));

  const auto file = static_cast<std::uint32_t>(field_.files.files.size());
  field_.files.files.push_back(contents.file);
  if (!contents.levels_passed_over.empty())
    field::add(field_.decisions,
               {fmt::format("variables along \"{}\"", contents.levels_passed_over), "not read",
                "they are on pressures, and [field] half_levels asks for model levels"});
  seen_.has_windless_file |= !contents.variables[0] || !contents.variables[1];
  for (std::size_t v = 0; v < names_.size(); ++v) {
    if (!contents.variables[v]) continue;
    const Survey& found = contents.variables[v]->survey;
    const Result<std::uint32_t> layout = admit(v, found, contents.variables[v]->layout);
    TW_TRY(layout);
    for (const field::Decision& decision : found.decisions) field::add(field_.decisions, decision);
    if (v < 2) seen_.directions[v].try_emplace(found.direction.toward, found);
    if (v == 0) seen_.series.add(found.times);
    seen_.is_time_named |= found.times.are_named;
    const Result<std::vector<MemberId>> members = pairing.identify(found, v < request_.wind.size());
    TW_TRY(members);
    for (std::uint32_t m = 0; m < std::max<std::size_t>(members->size(), 1); ++m)
      for (std::uint32_t i = 0; i < found.times.seconds.size(); ++i)
        records[v][members->empty() ? std::nullopt : std::optional((*members)[m])].push_back(
            {found.times.seconds[i], file, *layout, i, m,
             found.times.means.empty() ? found.times.seconds[i] : found.times.means[i].middle(),
             found.flux.periods.empty() ? 0 : found.flux.periods[i]});
  }
  return {};
}

// field.NAME(p) is a variable, unless NAME is a method. Those that the job lists are judged with its
// physics.
Result<> Admission::check_methods(const Contents& contents) const {
  for (const std::string& name : request_.methods) {
    if (std::ranges::count(names_, name) > 0 || std::ranges::count(contents.others, name) == 0) continue;
    return cf::refusal(contents.file.object.path, name,
                       fmt::format("field.{0}() is built in, and does not read this variable; write "
                                   "field.scalar(\"{0}\", p), or field.{0}(p, builtin=True)",
                                   name));
  }
  return {};
}

// Checks a variable of one file against what came before, and returns its layout's number.
Result<std::uint32_t> Admission::admit(std::size_t v, const Survey& found, field::Layout layout) {
  const bool is_scalar = v >= request_.wind.size();
  if (!is_scalar && found.units.empty()) {
    std::vector<std::string> lines;
    for (const std::string& name : request_.wind) lines.push_back(name + " = \"m/s\"");
    return found.refuse(fmt::format("it has no units; give them under [field.units], such as {}",
                                    fmt::join(lines.begin(), lines.begin() + 2, ", ")));
  }
  if (v < 2 && !is_scalar) TW_TRY(cf::check_turned(found, request_));
  if (field_.vertical.heights && std::ranges::count(field_.vertical.heights->variables(), v) > 0)
    TW_TRY(check_above_the_sea(found));
  if (v == 0 && found.height_apart) field_.vertical.height_apart = found.height_apart;
  if (!firsts_[v]) firsts_[v] = found;
  if (firsts_[v]->flux.counts_upward != found.flux.counts_upward) firsts_[v]->flux.counts_upward.reset();
  firsts_[v]->flux.is_mean_by_bounds |= found.flux.is_mean_by_bounds;
  firsts_[v]->flux.is_all_rain |= found.flux.is_all_rain;
  if (!first_ && !found.steady) first_ = found;
  // In a file with a single time, a scalar with none passes for a snapshot.
  const bool is_timeless =
      is_scalar && found.dimensions[cf::time] < 0 && firsts_[v]->dimensions[cf::time] < 0;
  if (is_timeless) firsts_[v]->steady |= found.steady;
  if (!is_timeless && found.steady != firsts_[v]->steady)
    return found.refuse(
        fmt::format("it has no time in only one of this file and {}; add a time coordinate, and leave out "
                    "[field] steady",
                    firsts_[v]->path));
  // A variable's files are held to its first one, and the first ones to each other later.
  TW_TRY(cf::check_same_grid(*firsts_[v], found, false));
  if (!firsts_[v]->lone_level) firsts_[v]->lone_level = found.lone_level;
  if (!found.steady) TW_TRY(check_calendar(found));
  if (v == field_.vertical.surface_pressure && found.holds_logarithms) {
    if (firsts_[v]->holds_logarithms == !*found.holds_logarithms)
      return found.refuse(
          fmt::format("it is {}a logarithm here, unlike in earlier files; write them all in one way",
                      *found.holds_logarithms ? "" : "not "));
    firsts_[v]->holds_logarithms = found.holds_logarithms;
  }

  const std::optional<double> factor = cf::conversion(found.units, firsts_[v]->units);
  if (!factor)
    return found.refuse(
        fmt::format("its units are \"{}\", but \"{}\" in {}; correct them under [field.units]", found.units,
                    firsts_[v]->units, firsts_[v]->path));
  const Result<double> direction = is_scalar ? 1 : cf::direction_of(found, static_cast<int>(v));
  TW_TRY(direction);
  layout.to_common_units = *factor * *direction * first_direction(v);
  std::vector<field::Layout>& layouts = field_.files.layouts;
  const auto number = static_cast<std::uint32_t>(std::ranges::find(layouts, layout) - layouts.begin());
  if (number == layouts.size()) layouts.push_back(layout);
  return number;
}

double Admission::first_direction(std::size_t v) const {
  return v < request_.wind.size() ? *cf::direction_of(*firsts_[v], static_cast<int>(v)) : 1;
}

Result<> Admission::check_calendar(const Survey& found) const {
  // Their seconds since 1970 are the same seconds, and only the names of early days differ.
  const auto is_civil = [](Calendar c) {
    return c == Calendar::standard || c == Calendar::proleptic_gregorian;
  };
  if (found.times.calendar == draft_.calendar() ||
      (is_civil(found.times.calendar) && is_civil(draft_.calendar())))
    return {};
  return found.refuse(
      fmt::format("its calendar is {}, but {} in {}; if one is mislabelled, set [field] calendar",
                  name_of(found.times.calendar), name_of(draft_.calendar()), first_->path));
}

}  // namespace tidewright::dataset
