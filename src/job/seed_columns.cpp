#include "job/seed_columns.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>

#include "job/places.hpp"
#include "job/times.hpp"
#include "job/written_dates.hpp"

namespace tidewright::job {
namespace {

constexpr int time_role = 3;
constexpr int values_judged = 100;  // of each unused column; python/tidewright/seeds.py hands over as many

// The headings of x, y, z and the time, in any capitals. Each begins with its key in particles.columns.
const std::array<std::vector<const char*>, 4> headings = {
    {{"x", "lon", "longitude"}, {"y", "lat", "latitude"}, {"z", "depth", "level"}, {"time"}}};

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

bool is_heading(std::string_view name, int role) {
  return std::ranges::any_of(headings[role], [&](const char* each) { return boost::iequals(name, each); });
}

std::optional<std::string> named_by_the_job(const Section& particles, int role) {
  const Section columns = particles.section("columns");
  if (!columns.has(headings[role][0])) return std::nullopt;
  return columns.text(headings[role][0], "\"the column's heading\"");
}

std::string line_naming(int role, const std::string& name) {
  return fmt::format("\n  columns.{} = {}", headings[role][0],
                     nlohmann::json(name).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::string line_releasing_all(const Job& job) {
  const char* quote = job.field.flow == field::Flow::files ? "\"" : "";
  return fmt::format("\n  release = {0}{1}{0}", quote, moment_text(job.timeline.start, job.field));
}

std::string ways_to_give_times(const std::string& name, const Job& job) {
  return fmt::format(
      "nothing says when the seeds leave. If that column does, add under [particles]{}\nor, for all to leave "
      "at the start,{}",
      line_naming(time_role, name), line_releasing_all(job));
}

// "lon" is not x in metres, and "depth" is not a height.
bool suits(const std::string& name, int role, const field::Description& field) {
  if (role < 2) return name.size() == 1 || field.radius > 0 || field.flow != field::Flow::files;
  return !boost::iequals(name, "depth") || field.z_positive != "up";
}

// The job's choice, or the column of that very name, or else the only one with another name for it.
std::optional<std::string> column_for(int role, const Section& particles, const std::string& path,
                                      const Table::Names& names, const Job& job) {
  if (const std::optional<std::string> named = named_by_the_job(particles, role)) {
    if (has(names, *named)) return named;
    particles.section("columns").refuse(headings[role][0], fmt::format("{} has no column {}; it has {}", path,
                                                                       *named, fmt::join(names, ", ")));
  }
  if (has(names, headings[role][0])) return headings[role][0];
  if (role == time_role ? job.seeding.release.has_value() : job.field.axes[role].points.size() == 1)
    return std::nullopt;

  std::vector<std::string> clear, near;
  for (const std::string& name : names) {
    const bool is_a_keyword = has(job.physics.keywords, name);
    if (!is_heading(stem_of(name), role) || (role == time_role && has(job.seeding.columns, name))) continue;
    near.push_back(name);
    if (is_heading(name, role) && !is_a_keyword && suits(name, role, job.field)) clear.push_back(name);
  }
  if (clear.size() == 1) return clear[0];
  if (role == time_role) {
    if (near.empty()) return std::nullopt;
    particles.refuse("file", fmt::format("{}: the column `{}` is named like the time, but {}", path, near[0],
                                         ways_to_give_times(near[0], job)));
  }
  std::string lines;
  for (const std::string& name : near) lines += (lines.empty() ? "" : "\nor") + line_naming(role, name);
  particles.refuse("file", fmt::format("{} has no column {}; add one. If another has values for {}, in those "
                                       "units, name it under [particles]:{}",
                                       path, axis_names[role], extent_text(job.field, role),
                                       near.empty() ? line_naming(role, "its heading") : lines));
}

// Other columns are ignored, but "Mass" or "mass [kg]" is surely meant for "mass". "R" and "r" often differ.
void refuse_near_misses(const Section& particles, const std::string& path, const Table& table,
                        const std::vector<std::string>& keywords) {
  for (const std::string& keyword : keywords) {
    if (has(table.names(), keyword)) continue;
    for (std::size_t column = 0; column < table.names().size(); ++column) {
      const std::string& name = table.names()[column];
      const std::string_view stem = stem_of(name);
      if (!table.is_used(column) && (keyword.size() == 1 ? stem == keyword : boost::iequals(stem, keyword)))
        particles.refuse(
            "file", fmt::format("{}: the physics has no `{}`; did you mean `{}`? If not, drop the column",
                                path, name, keyword));
    }
  }
}

}  // namespace

Table open_seed_file(const Section& particles, const std::string& path) {
  particles.section("columns").allow_only({"x", "y", "z", "time"});
  const auto is_header = [&](const Table::Names& names) {
    const auto gives = [&](int role) {
      const std::optional<std::string> named = named_by_the_job(particles, role);
      return std::ranges::any_of(
          names, [&](const std::string& name) { return name == named || is_heading(stem_of(name), role); });
    };
    return gives(0) && gives(1);
  };
  return {
      path, is_header,
      "has no columns x and y, or lon and lat, between commas, semicolons or tabs; begin it with the line "
      "x,y,z or x,y,z,time, or name its own headings under [particles], as in\n"
      "  columns = { x = \"easting\", y = \"northing\" }"};
}

SeedColumns choose_columns(const Section& particles, const std::string& path, Table& table, Job& job) {
  using enum Table::Content;
  std::vector<std::string>& values = job.seeding.columns;
  std::ranges::copy_if(job.physics.keywords, std::back_inserter(values),
                       [&](const std::string& keyword) { return has(table.names(), keyword); });
  for (const std::string& name :
       particles.has("values") ? particles.texts("values", R"(["mass"])") : std::vector<std::string>()) {
    if (!has(table.names(), name))
      particles.refuse("values", fmt::format("{} has no column {}; add it", path, name));
    if (!has(values, name)) values.push_back(name);
  }
  SeedColumns columns;
  for (const std::string& name : values) columns.values.push_back(table.use(name).value_or(0));

  const auto use = [&](int role, Table::Content content) {
    const std::optional<std::string> name = column_for(role, particles, path, table.names(), job);
    return name ? table.use(*name, content) : std::nullopt;
  };
  for (int a = 0; a < 3; ++a) columns.place[a] = use(a, a < 2 && job.field.radius > 0 ? degrees : numbers);
  columns.time = use(time_role, job.field.flow == field::Flow::files ? text : numbers);
  if (columns.time && job.seeding.release)
    particles.refuse("release", fmt::format("{} gives times too; remove one or the other", path));
  refuse_near_misses(particles, path, table, job.physics.keywords);
  return columns;
}

UnusedTimes::UnusedTimes(const Table& table, const SeedColumns& columns, const Job& job)
    : table_(table), job_(job) {
  if (columns.time || job.seeding.release) return;
  for (std::size_t column = 0; column < table.names().size(); ++column)
    if (!table.is_used(column)) watched_.emplace_back(column, values_judged);
}

void UnusedTimes::check_row() {
  for (auto& [column, left] : watched_) {
    const std::string_view text = table_.cell(column);
    left -= !text.empty();
    if (text.empty()) continue;
    if (column + 2 < table_.names().size() && !table_.is_used(column + 1) && !table_.is_used(column + 2) &&
        make_a_date({text, table_.cell(column + 1), table_.cell(column + 2)}, job_))
      table_.refuse(fmt::format(
          "the columns `{}` make a date; join them in a column `time`, or for all to leave at the start, add "
          "under [particles]{}",
          fmt::join(std::span(table_.names()).subspan(column, 3), "`, `"), line_releasing_all(job_)));
    if (!looks_like_a_time(text, job_)) continue;
    const std::string& name = table_.names()[column];
    table_.refuse(fmt::format("the column `{}` holds the time '{}', but {}", name, text,
                              ways_to_give_times(name, job_)));
  }
  std::erase_if(watched_, [](const auto& each) { return each.second == 0; });
}

}  // namespace tidewright::job
