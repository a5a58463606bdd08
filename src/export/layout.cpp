#include "export/layout.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <ctime>
#include <limits>
#include <set>

#include "job/grids.hpp"
#include "job/outsiders.hpp"
#include "job/times.hpp"
#include "job/toml_text.hpp"
#include "platform/url.hpp"

namespace tidewright::exports {
namespace {

// Of all variables together. It bounds the memory of an export, and gives chunks of a few MiB.
constexpr std::uint64_t band_bytes = 16 * MiB;
constexpr std::uint64_t selected_rows_max = 65'536;  // in a band, whose list a scribe may have to be sent
constexpr std::size_t prefixed_bytes_max = 240;      // a folder's name may have 255

Type type_of(job::Column::Type type) {
  switch (type) {
    case job::Column::Type::f64: return Type::f64;
    case job::Column::Type::f32: return Type::f32;
    case job::Column::Type::i64: return Type::i64;
    case job::Column::Type::i32: return Type::i32;
  }
  broken_invariant("a known column type", __FILE__, __LINE__);
}

// A column's name becomes a folder's in Zarr, and must not hide one of our own variables. One that needs no
// change is kept, so no name stands for one column as recorded and for another as exported.
std::vector<std::string> exported_names(const std::vector<job::Column>& columns,
                                        const std::vector<Variable>& own) {
  std::set<std::string> taken = {"obs"};
  for (const Variable& variable : own) taken.insert(variable.name);
  const auto take = [&](const std::string& name) {
    return !name.empty() && name[0] != '_' && taken.insert(name).second;
  };
  std::vector<std::string> names;
  std::vector<std::size_t> changed;
  for (const job::Column& column : columns) {
    std::string& name = names.emplace_back(column.name);
    std::ranges::replace_if(
        name, [](unsigned char c) { return std::isalnum(c) == 0; }, '_');
    if (name != column.name || !take(name)) changed.push_back(names.size() - 1);
  }
  for (const std::size_t place : changed) {
    std::string& name = names[place];
    const std::string plain = name;
    for (std::size_t number = place; !take(name);)
      name = name.size() < prefixed_bytes_max && number == place
                 ? fmt::format("recorded_{}", name)
                 : fmt::format("recorded_{}_{}", number++, plain);
  }
  return names;
}

Attributes vertical_attributes(const field::Description& field) {
  const std::string& units = field.axes[2].units;
  const bool pressure = units.ends_with("Pa") || units.find("bar") != std::string::npos;
  const char* usual_direction = pressure ? "down" : "up";
  Attributes attributes = {{"long_name", "vertical position"},
                           {"units", units.empty() ? "1" : units},
                           {"positive", field.z_positive.empty() ? usual_direction : field.z_positive},
                           {"axis", "Z"}};
  if (const auto datum = field.vertical.datum())
    attributes.emplace_back("standard_name", datum == field::Datum::sea ? "altitude" : "height");
  // So a job that goes on from it has the same doubt.
  if (field.vertical.datum() == field::Datum::either)
    attributes.emplace_back(
        "comment", "The wind's files leave open whether this is above the ground or above sea level");
  if (field.axes[2].period > 0) attributes.emplace_back("modulo", field.axes[2].period);
  return attributes;
}

// A column named after a variable of the field is taken to be a sample of it. But a physics can get a wind or
// a surface pressure both in the files' units and in the grid's, so where those differ, neither is known.
std::string units_of(const job::Column& column, const field::Description& field) {
  if (!column.units.empty()) return column.units;
  const auto same = std::ranges::find(field.variables, column.name, &field::Variable::name);
  return same == field.variables.end() || same->to_grid_units != 1 || same->logarithmic ? "" : same->units;
}

// None, if the physics has given that name to something in other units.
Attributes position_attributes_of(const job::Column& column, const field::Description& field) {
  const int axis = column.name == "z" ? 2 : column.name == "y" || column.name == "lat" ? 1 : 0;
  return job::has_units_of_axis(column, field, axis) ? position_attributes(column.name, field) : Attributes();
}

}  // namespace

Attributes time_attributes(const field::Description& field) {
  const bool synthetic = field.calendar.empty();
  const std::string calendar = synthetic ? "standard" : field.calendar;
  Attributes attributes = {{"standard_name", "time"},
                           {"long_name", "time"},
                           {"units", "seconds since 1970-01-01 00:00:00"},
                           {"calendar", calendar},
                           {"axis", "T"}};
  if (calendar == "standard" || calendar == "julian" || calendar.ends_with("gregorian")) {
    attributes.emplace_back("units_metadata", "leap_seconds: none");
  }
  if (synthetic) {
    attributes.emplace_back("tidewright_synthetic",
                            "A synthetic flow has no dates: one second stands for its unit of time.");
  }
  return attributes;
}

Attributes position_attributes(const std::string& name, const field::Description& field) {
  const auto angle = [](const char* meaning, const char* units, const char* axis) -> Attributes {
    return {{"standard_name", meaning}, {"long_name", meaning}, {"units", units}, {"axis", axis}};
  };
  const auto length = [&](const field::Axis& axis) {
    Attributes attributes = {{"long_name", name + " position"},
                             {"units", axis.units.empty() ? "1" : axis.units}};
    if (axis.period > 0) attributes.emplace_back("modulo", axis.period);
    return attributes;
  };
  const bool sphere = field.radius > 0;
  if (sphere && name == "lon") return angle("longitude", "degrees_east", "X");
  if (sphere && name == "lat") return angle("latitude", "degrees_north", "Y");
  if (!sphere && name == "x") return length(field.axes[0]);
  if (!sphere && name == "y") return length(field.axes[1]);
  if (name == "z") return vertical_attributes(field);
  return {};
}

std::size_t Variable::value_bytes() const {
  return type == Type::i8 ? 1 : type == Type::f64 || type == Type::i64 ? 8 : 4;
}

ByteView Variable::fill_value() const {
  static constexpr double f64 = std::numeric_limits<double>::quiet_NaN();
  static constexpr float f32 = std::numeric_limits<float>::quiet_NaN();
  static constexpr std::int64_t i64 = std::numeric_limits<std::int64_t>::min();
  static constexpr std::int32_t i32 = std::numeric_limits<std::int32_t>::min();
  static constexpr std::int8_t i8 = std::numeric_limits<std::int8_t>::min();
  const ByteView by_type[] = {bytes_of(f64), bytes_of(f32), bytes_of(i64), bytes_of(i32), bytes_of(i8)};
  return by_type[static_cast<std::size_t>(type)];
}

Layout::Layout(const job::Job& job, job::TrajectoryRange trajectories, const job::Selection* selection)
    : range(trajectories), is_of_selection(selection != nullptr) {
  const job::Selection all = job::Selection::all_of(job);
  const job::Selection& kept = is_of_selection ? *selection : all;
  obs = kept.records_max(job.timeline);
  for (const std::uint32_t column : kept.columns) record_bytes += job.physics.columns[column].bytes();
  const std::uint64_t rows_that_fit = band_bytes / (obs * (sizeof(double) + record_bytes));
  band_rows = std::max<std::uint64_t>(1, std::min(rows_that_fit, range.size()));
  if (is_of_selection) band_rows = std::min(band_rows, selected_rows_max);

  variables = {
      {"trajectory", Type::i64, false, {{"cf_role", "trajectory_id"}, {"long_name", "trajectory number"}}},
      {"ensemble_member",
       Type::i32,
       false,
       {{"standard_name", "realization"}, {"long_name", "ensemble member"}, {"units", "1"}}},
      {"status",
       Type::i8,
       false,
       {{"long_name", "why the trajectory ended"},
        {"flag_values", Flags{0, 1, 2, 3, 4}},  // job::Ending
        {"flag_meanings", "unfinished reached_end stopped left_domain missing_data"}}},
      {"time", Type::f64, true, time_attributes(job.field)},
  };

  std::string coordinates = "time";
  for (const std::uint32_t place : kept.columns) {
    const job::Column& column = job.physics.columns[place];
    if (!position_attributes_of(column, job.field).empty()) coordinates += " " + column.name;
  }
  const std::vector<std::string> names = exported_names(job.physics.columns, variables);
  for (const job::Column& column : job.physics.columns) {
    Attributes attributes = position_attributes_of(column, job.field);
    if (attributes.empty()) {
      attributes = {{"long_name", column.name}, {"coordinates", coordinates}};
      if (const std::string units = units_of(column, job.field); !units.empty()) {
        attributes.emplace_back("units", units);
      }
    }
    variables.push_back({names[variables.size() - first_column], type_of(column.type), true, attributes});
  }
  // Only now, so that each has the name that it has in a whole export.
  for (auto column = std::ssize(job.physics.columns); column-- > 0;)
    if (!std::ranges::binary_search(kept.columns, column))
      variables.erase(variables.begin() + first_column + column);
  dimensions = {{"trajectory", range.size()}, {"obs", obs}};
  for (Variable& variable : variables) {
    variable.dimensions = variable.per_record ? Shape{0, 1} : Shape{0};
    variable.chunk = variable.per_record ? Shape{band_rows, obs} : Shape{band_rows};
  }
}

job::TrajectoryRange Layout::range_of(std::uint64_t first, std::uint64_t end) const {
  return {range.first + first * band_rows, std::min(range.first + end * band_rows, range.end)};
}

Attributes provenance(const job::Job& job, const job::Digest& digest, bool partial) {
  const std::string& builtin = job.physics.builtin;
  const std::string text = platform::without_possible_secrets(job::without_comments(job.text));
  Attributes attributes = {
      {"Conventions", "CF-1.11"},
      {"title", job.name.empty() ? "trajectories" : platform::without_possible_secrets(job.name)},
      {"source", "Tidewright " + job.engine},
      {"history", fmt::format("{:%FT%TZ} exported by Tidewright {}", fmt::gmtime(std::time(nullptr)),
                              TIDEWRIGHT_VERSION)},
      {"tidewright_version", job.engine},
      {"tidewright_job", text},
      {"tidewright_physics",
       builtin.empty() ? platform::without_possible_secrets(job.physics.source) : builtin},
      {"tidewright_members", static_cast<std::int32_t>(job.field.members)},
      {"tidewright_start", job.timeline.start},
      {"tidewright_digest", digest.hex()},
      {"tidewright_complete", partial ? 0 : 1},
  };
  std::string names;  // in the order of their numbers
  for (const std::string& name : job.seeding.sources()) names += (names.empty() ? "" : "\n") + name;
  if (!names.empty()) attributes.emplace_back("tidewright_releases", names);
  if (const std::string parameters = job::parameters_in(text); !parameters.empty())
    attributes.emplace_back("tidewright_parameters", parameters);
  return attributes;
}

Attributes provenance(const job::Job& job, job::TrajectoryRange range, const job::Digest& digest,
                      bool partial) {
  Attributes attributes = provenance(job, digest, partial);
  attributes.emplace_back("featureType", "trajectory");
  attributes.emplace_back("tidewright_end", job.timeline.time_at(job.timeline.steps));
  attributes.emplace_back("tidewright_record_every", job.timeline.record_every * job.timeline.dt);
  attributes.emplace_back("tidewright_ids", fmt::format("{}:{}", range.first, range.end));
  attributes.emplace_back("tidewright_handover", job::Handover::of(job).text());
  return attributes;
}

Attributes provenance(const job::Job& job, const job::Selection& selection, const job::Digest& digest,
                      bool partial) {
  const std::vector<job::TrajectoryRange>& ranges = selection.trajectories.ranges();
  const auto span =
      ranges.empty() ? job::TrajectoryRange{} : job::TrajectoryRange{ranges.front().first, ranges.back().end};
  Attributes attributes = provenance(job, span, digest, partial);
  std::vector<std::string_view> left_out;
  for (std::uint32_t column = 0; column < job.physics.columns.size(); ++column)
    if (!std::ranges::binary_search(selection.columns, column))
      left_out.push_back(job.physics.columns[column].name);
  if (!left_out.empty())
    attributes.emplace_back("tidewright_left_out", fmt::format("{}", fmt::join(left_out, "\n")));
  if (selection.has_all_times(job)) return attributes;
  const auto text_of = [&](Step step) { return job::moment_text(job.timeline.time_at(step), job.field); };
  std::vector<std::string> times;
  for (const auto [first, last] : selection.periods)
    times.push_back(first == last ? text_of(first) : text_of(first) + '/' + text_of(last));
  attributes.emplace_back("tidewright_times", fmt::format("{}", fmt::join(times, ",")));
  return attributes;
}

}  // namespace tidewright::exports
